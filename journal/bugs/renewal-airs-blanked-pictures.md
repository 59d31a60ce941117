# A renewed publisher aired pictures of a removed blank

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 79 of 90 blanked pictures aired.

**Cause:** `Publisher::renew` discarded the end of hiding that the snapshot had just given.

**Fix:** [The record](../off-air-record.md) is not part of the publisher, and each frame consults it.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
