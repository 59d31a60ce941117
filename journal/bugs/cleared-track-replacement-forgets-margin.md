# Replacing a track after an indeterminate clear aired blanked pictures

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 77 of 121 blanked pictures aired.

**Cause:** The directors recorded only the uncleared edits of a removed track.

**Fix:** [The record](../off-air-record.md) also takes the time of each `clear`.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
