# A late encoder's talkback aired after its host restarted

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 4.9 s of talkback aired.

**Cause:** Only the old process knew the end of talkback, and the receiver assumed the stated delay for an unverified encoder.

**Fix:** [The record](../off-air-record.md) is in the snapshot, and a segment states an unknown delay as such.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
