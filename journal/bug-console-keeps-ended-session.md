# The console saved an ended session's layout to its successor

**Found by:** An independent tester (a model). A session was ended and created again with the same version. The console showed
the old layout and saved it.

**Cause:** Only a lower version identified a new session.

**Fix:** Status has `created_at_us`. The console drops its caches when that changes, and compares it before each change and
`clear`, and after each question.

**Cost:** one more read for each write. The director does not check the value, so a request that is in flight while an
administrator ends the session and rebuilds it to the same version still reaches the new one.

**Test:** "nothing of an ended session is shown in or saved to a new one of its name" in
`web/tests/console/stale-input.test.js`.
