# A change of rendition repeated a picture

**Found by:** An independent tester (a model). 40 changes gave 12 duplicates.

**Cause:** The source numbers pictures in decode order and the stage in presentation order. The subscriber compared only
sequence numbers.

**Fix:** It remembers its last 32 timestamps, and skips another rendition's frame with one of them. It does not start at
a keyframe of the stage that precedes one.

**Test:** `gap_is_exact_no_picture_repeats_and_the_stage_decodes_across_no_loss`.

## Encoders that share no sequence numbers

**Found by:** Three independent testers (models). A change to a slower encoder moved timestamps back by 33 to 677 ms, without `gap`.

**Cause:** Renditions share a number only for an equal timestamp. A faster encoder that starts later also ends the sharing for good, because the slower one
numbers the pictures that it skipped. The slower encoder's older keyframe then has the greater number.

**Fix:** A subscriber starts no rendition at a timestamp that it has passed. The publisher notes such a keyframe by its timestamp too, and
[asks for another](rendition-change-discards-keyframe.md) once the slower encoder has caught up.

**Cost:** with an encoder that ignores keyframe requests, the picture freezes until its next keyframe, as it already did for encoders with equal timestamps.

**Not built:** holding the old rendition's frames for the lag would avoid that freeze, but they would then outlast a fence or an unsubscription.

**Test:** `a_change_to_a_slower_encoder_with_other_timestamps_does_not_step_back`, `a_slower_encoder_with_other_timestamps_gets_a_keyframe_request_once_it_has_caught_up`.

A review (by a model) suspected a repeated B-frame timestamp across a subscriber's restart, which loses those 32 timestamps. 40 restarts
on real processes gave no duplicate in 904 frames. All were of one rendition, so a change of rendition during a restart remains untried.
