# A change of rendition repeated a picture

**Found by:** An independent tester (a model). 40 changes gave 12 duplicates.

**Cause:** The source numbers pictures in decode order and the stage in presentation order. The subscriber compared only
sequence numbers.

**Fix:** It remembers its last 32 timestamps, and skips another rendition's frame with one of them. It does not start at
a keyframe of the stage that precedes one.

**Other option:** Skipping every earlier timestamp would discard the keyframe of a second encoder that lags, and freeze
the track for a keyframe interval.

**Test:** `gap_is_exact_no_picture_repeats_and_the_stage_decodes_across_no_loss`.

## Open: encoders that share no sequence numbers

**Found by:** Three independent testers (models). A change to a slower encoder moved timestamps back by 33 to 677 ms, without `gap`.

**Cause:** Renditions share a number only for an equal timestamp. A faster encoder that starts later also ends the sharing for good, because the slower one
numbers the pictures that it skipped. The slower encoder's older keyframe then has the greater number.

**Not built:** Skipping it would turn a step of a few milliseconds between two ffmpeg processes into a freeze of a keyframe interval. A fix has to end the old
rendition at the new keyframe's timestamp, so the subscriber must hold the old frames for the lag during a change.

**Test:** `known_issue_a_change_to_a_slower_encoder_with_other_timestamps_steps_back`.

A review (by a model) suspected a repeated B-frame timestamp across a subscriber's restart, which loses those 32 timestamps. 40 restarts
on real processes gave no duplicate in 904 frames. All were of one rendition, so a change of rendition during a restart remains untried.
