# A guest's own layout counted as a broadcast

**Found by:** An independent tester (a model).

**Showed:** "On air in 1 broadcast", although only the guest saw the picture.

**Cause:** The tally assumed that each host broadcasts.

**Fix:** A guest's page does not count itself.

**Test:** "neither a shed subscription nor a guest's own layout is a broadcast".

**Undone,** because it gave [a false STANDBY](remote-page-shows-standby-on-air.md).

**Second fix:** The host knows whether anything reads its own tracks for a program, and the page's preview says that it is none. A guest's page counts itself only while there is such a reader or an output.

**Tests:** "a shed subscription is no broadcast, nor a guest's own layout that nobody reads", and `talent/guest.test.js`.
