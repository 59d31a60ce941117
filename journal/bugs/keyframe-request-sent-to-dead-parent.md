# Keyframe requests went to a dead parent

**Found by:** An independent tester (a model). While its backup supplied a private subscriber, 0 of 6 requests reached the encoder.

**Cause:** Without a link to the publisher, a request always went to the planned parent.

**Fix:** It goes to the first reachable one of the publisher, the current supplier, the parent, the backup and the other members. Each host forwards one in 400 ms, which ends a cycle.

**Test:** `each_reader_has_the_current_picture_10_s_after_the_last_fault`.
