# The compositor did not notice that its daemon hung

**Found by:** An independent tester (a model). It showed no message, and held a blanked picture for 3 s.

**Cause:** Only a closed socket ended a connection.

**Fix:** 1 s without a clock message ends it too. Timer events are counted, so that a stall of the page does not.

**Cost:** a daemon that stalls for 1 to 3 s now empties the slots instead of freezing them.

**Test:** "a daemon that hangs is reported, and the page resumes with it" in `web/tests/compositor/connection.test.js`.
