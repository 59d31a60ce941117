# A host that was removed and added again aired hidden content

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 67 of 120 blanked pictures aired. A checker of clients' records saw the same for breaks and talkback.

**Cause:** The directors kept the end by host ID, and dropped it with the host.

**Fix:** [The record](../off-air-record.md) keeps removed tracks by the names of host and track.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
