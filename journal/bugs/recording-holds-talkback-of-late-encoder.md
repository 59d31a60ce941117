# A recording held talkback of a late encoder

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The file held 2.8 s of it.

**Cause:** The recorder waited for the stated delay, and ignored measured lateness.

**Fix:** It uses the label that the publisher computes from [the record](../off-air-record.md).

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
