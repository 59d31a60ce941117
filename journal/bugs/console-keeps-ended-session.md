# The console saved an ended session's layout to its successor

**Found by:** An independent tester (a model). A session was ended and created again with the same version. The console showed
the old layout and saved it.

**Cause:** Only a lower version identified a new session.

**Fix:** Status has `created_at_us`. The console drops its caches when that changes, sends it with each change as
`expected_created_at_us`, and compares it before a `clear`.

**Cost:** one more read for each `clear`.

**Test:** "nothing of an ended session is shown in or saved to a new one of its name" in
`web/tests/console/stale-input.test.js`.
