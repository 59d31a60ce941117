# A guest's own layout counted as a broadcast

**Found by:** An independent tester (a model).

**Showed:** "On air in 1 broadcast", although only the guest saw the picture.

**Cause:** The tally assumed that each host broadcasts.

**Fix:** A guest's page does not count itself.

**Test:** "neither a shed subscription nor a guest's own layout is a broadcast".

**Undone,** because it gave [a false STANDBY](remote-page-shows-standby-on-air.md). This bug is open.
