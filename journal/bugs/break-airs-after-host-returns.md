# A break aired if its host returned over 10 s after its end

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Up to 3 s of the break aired from an unverified encoder.

**Cause:** The publisher dropped the end after 10 s.

**Fix:** An entry of [the record](../off-air-record.md) lasts as long as its track.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
