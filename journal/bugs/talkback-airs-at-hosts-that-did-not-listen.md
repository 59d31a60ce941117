# A take aired the end of talkback on hosts that had not listened

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A guest with 2 s of encoder delay talked to one host. After a take, another host's output had 2 s of that talk.

**Cause:** Monitor periods were kept by subscriber, so a new subscriber had none.

**Fix:** [The record](../off-air-record.md) ends talkback for the whole track.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
