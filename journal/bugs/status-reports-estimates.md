# Status gave expired and invented reports

**Found by:** An independent tester (a model). Dead hosts kept red tallies, and a new leader said "its encoder has not started"
of a source on air. The amber `?` was also gray.

**Cause:** Status returned the planner's input, which replaces a missing report by an estimate and hides short outages.

**Fix:** Status returns only unexpired reports, as sent; `measurement` is otherwise null, which the console shows as `?`.

**Test:** "without a current report the tally is an amber question mark" in `web/tests/console/delivery.test.js`.
