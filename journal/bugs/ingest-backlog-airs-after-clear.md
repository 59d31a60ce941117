# Pictures that were captured under a blank aired after its clear

**Found by:** An independent tester (a model). An encoder connected while its host was joining or paused.

**Cause:** The first frame of a connection is taken as captured when it is read, so a backlog in the socket got current
timestamps.

**Fix:** A connection that begins before the join, or at the end of a pause, is discarded until it no longer gains on real time.

**Failed attempt:** the first fix of the slow join still let 2 s of input wait. **Cost:** such a connection starts at its next
keyframe. A burst that the encoder itself holds back still gets current timestamps, because the host cannot see its age when the
first frame arrives.

**Test:** "input that has waited for a paused host is not published as current" in `web/tests/encoders/mpegts-recovery.test.js`.
