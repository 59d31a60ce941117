# Clicks during an outage were saved up to 25 s later

**Found by:** An independent tester (a model). The notices named no cell.

**Cause:** Each queued write had its own timeout of 8 s after those before it.

**Fix:** Writes behind one that takes over 4 s are dropped. Every failure names its button.

**Failed attempt:** 4 s from each click. Another tester (a model) then lost 5 of 20 quick clicks at a round trip of 150 ms.

**Test:** "a click that cannot be saved soon is dropped, and its notice names the cell" in
`web/tests/console/stale-input.test.js`.
