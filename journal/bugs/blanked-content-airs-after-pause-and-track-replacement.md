# Blanked content aired if its track was replaced during a pause

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 43 blanked frames aired.

**Cause:** The end of hiding was read from the host's clock, which stands still after a pause.

**Fix:** [The record](../off-air-record.md) uses no time before that of the change.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
