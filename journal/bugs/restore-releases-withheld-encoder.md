# A restore put a withheld, unverified encoder on air

**Found by:** An independent tester (a model), on real processes.

**Symptom:** About 370 pictures aired without a confirmation.

**Cause:** A host that joined again reported only its uncleared edits.

**Fix:** It also reports its part of [the record](../off-air-record.md) and its last `clear`, which the directors merge.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
