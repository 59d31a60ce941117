# Talkback aired after both of its ends restarted

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 2.1 s of talkback aired. This was a known limit.

**Cause:** Only the two processes knew its end.

**Fix:** The directors keep it in [the record](../off-air-record.md).

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
