# A failed stage never restarted with a browser as the encoder

**Found by:** An independent tester (a model). Its rendition stayed shed.

**Cause:** The keyframe went to a process that had ended. The stage then offered no rendition, so nobody requested
another.

**Fix:** An ended process is replaced before a job. A stage that failed at a keyframe requests the next after 2 s,
doubling up to 64 s.

**Test:** `an_idr_picture_replaces_a_process_that_ended_between_jobs`,
`a_stage_that_failed_at_a_keyframe_asks_the_encoder_for_another`.
