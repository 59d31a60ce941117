# After a pause of its host, video from `/v1/publish` waited for a keyframe

**Found by:** An independent tester (a model). After a pause of 1 s, the first picture came 16 s late.

**Cause:** The host discarded frames while it verified its clock, so the stage lost its references.

**Fix:** Each source waits for the clock, as ingest did. The wait counts as a stall of the socket, so that frames without a timestamp look no younger.

**Test:** `a_frame_waits_while_the_host_verifies_its_clock`.
