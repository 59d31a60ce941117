# A source click changed a slot that the producer had not selected

**Found by:** An independent tester (a model). A take removed the selected slot just before the click.

**Cause:** The editor then selected the top slot.

**Fix:** Only the user's own action selects another slot. The click is refused with its cause.

**Test:** "a source click goes to no other slot if the selected one was removed" in `web/tests/console/stale-input.test.js`.
