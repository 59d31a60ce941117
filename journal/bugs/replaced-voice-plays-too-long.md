# A replaced voice aired for 2.2 s

**Found by:** An independent tester (a model).

**Showed:** Its successor sent nothing.

**Cause:** Audio used the timeout for a keyframe.

**Fix:** It waits 1 s.

**Test:** "an outgoing voice ends at the timeout, or at once if it is then unsubscribed".
