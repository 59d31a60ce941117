# A discarded draft was saved

**Found by:** An independent tester (a model). During a change of replica, a waiting save took a removal that was made and
discarded after its click.

**Cause:** The draft was copied when the save ran.

**Fix:** It is copied at the click, and each finished save is merged into the waiting copies.

**Test:** "a save that waits for an earlier one has the draft of its click" in `web/tests/console/stale-input.test.js`.
