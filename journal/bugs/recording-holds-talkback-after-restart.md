# A recording held talkback after its host restarted

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The file held 1.7 s of it.

**Cause:** The recorder's list of ends existed only in the process.

**Fix:** [The record](../off-air-record.md) is in the snapshot.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
