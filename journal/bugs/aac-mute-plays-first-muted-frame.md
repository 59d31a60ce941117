# An output played the first 21 ms under a mute of AAC

**Found by:** An independent tester (a model). A tone that started at the target of a `mute` was in the decoded output for 20 ms.

**Cause:** The transform window of the last unmuted frame covers the next one, and a decoder adds that half to the first silent frame.

**Fix:** An output holds each AAC frame until its successor arrives or is overdue, and replaces it with silence if the successor is muted or off air.

**Other option:** Withholding the frame at the publisher would change which frames an edit applies to, for every reader.

**Cost:** AAC leaves an output one frame later, with the same PTS. A `mute` fades out one frame earlier.

**Test:** `the_aac_frames_before_and_after_a_mute_are_withheld`, `an_aac_frame_without_a_successor_is_written_before_its_presentation_time`.
