# Talkback aired on a track that a second change added again

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 1.7 s of talkback aired.

**Cause:** Monitor periods passed only to tracks that the same change added.

**Fix:** [The record](../off-air-record.md) keeps removed tracks by name.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
