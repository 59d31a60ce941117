# A change of rendition repeated a picture

**Found by:** An independent tester (a model). 40 changes gave 12 duplicates.

**Cause:** The source numbers pictures in decode order and the stage in presentation order. The subscriber compared only
sequence numbers.

**Fix:** It remembers its last 32 timestamps, and skips another rendition's frame with one of them. It does not start at
a keyframe of the stage that precedes one.

**Other option:** Skipping every earlier timestamp would discard the keyframe of a second encoder that lags, and freeze
the track for a keyframe interval.

**Test:** `gap_is_exact_no_picture_repeats_and_the_stage_decodes_across_no_loss`.
