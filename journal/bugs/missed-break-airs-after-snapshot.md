# The end of a break aired on a host that had missed the whole break

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 2.7 s aired in its own output and recording.

**Cause:** A snapshot's end of hiding applied only to new tracks.

**Fix:** A snapshot replaces the host's [record](../off-air-record.md), which each frame consults.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
