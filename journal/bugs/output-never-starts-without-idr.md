# A later output never got a picture of a stream with intra refresh or open GOPs

**Found by:** An independent tester (a model). Such a stream has one IDR picture.

**Cause:** The output, and ingest after a loss, waited for an IDR picture.

**Fix:** Ingest repeats the parameter sets at each recovery point, and both start there. The output omits the B-frames that
precede it. A recovery point is still no keyframe, so source frames never resume at one after an edit.

[The page and the stage](stream-without-idr-has-no-picture.md) followed later. **Remains:** after a loss, intra refresh shows stale
regions for one cycle.

**Test:** `video_starts_and_resumes_at_a_recovery_point_except_after_an_edit`,
`a_recovery_point_gets_parameter_sets_and_ends_a_loss_but_is_no_keyframe`, `a_later_reader_decodes_intra_refresh_and_open_gops`.
