# Clicks during an outage were saved up to 25 s later

**Found by:** An independent tester (a model). The notices named no cell.

**Cause:** Each queued write had its own timeout of 8 s after those before it.

**Fix:** A write that waits 4 s for its turn is dropped. Every failure names its button.

**Test:** "a click that cannot be saved soon is dropped, and its notice names the cell" in
`web/tests/console/stale-input.test.js`.
