# A guest that first joined just after a break aired its end

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The guest's own program had 1.8 s of the break.

**Cause:** The directors recorded the end of a break only for hosts that had joined.

**Fix:** [The record](../off-air-record.md) follows from the manifests alone.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`, which replaces the publisher by a new host.
