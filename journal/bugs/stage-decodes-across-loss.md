# The stage revealed a blanked picture after a pause

**Found by:** An independent tester (a model). One pause in 8 aired the hidden picture after the `clear`.

**Cause:** Frames dropped before the stage left its decoder running. It predicted from its last reference, and only
OpenH264's check of `frame_num`, modulo 16, noticed.

**Fix:** Every loss stops decoding until an IDR picture: a reported loss, clock verification, a new connection, a frame
over 2 MiB, a moved rendition and a full job queue.

**Failed attempt:** Ingest reported each refused frame as lost, also one that an overloaded stage had decoded. With the
fix, a short overload then froze the track until a keyframe. Ingest now leaves refusals to the publisher.

**Cost:** After a loss, the stage's pictures wait for the encoder's keyframe.

**Test:** `no_frame_of_an_edited_group_passes_after_a_loss_or_a_change_of_encoder`,
`only_an_idr_picture_follows_a_dropped_job`, `gap_is_exact_no_picture_repeats_and_the_stage_decodes_across_no_loss`.
