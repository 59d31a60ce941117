# A pipe was closed for good after a slow join

**Found by:** An independent tester (a model). After 16 s without a director, the host refused its own backlog as faster than
real time.

**Cause:** It read nothing before its join, and any error ended a pipe.

**Fix:** Input is read and discarded until the join, except its decoder configuration. A refused pipe is retried every 3 s.

**Test:** "a refused pipe is published once its track exists" in `web/tests/encoders/mpegts-recovery.test.js`.
