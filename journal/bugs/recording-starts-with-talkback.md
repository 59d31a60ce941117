# A recording that started after talkback held its end

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The file began with 2 s of talkback.

**Cause:** The recorder kept its own list of ends, and only while a take ran.

**Fix:** The publisher labels each frame from [the record](../off-air-record.md), and the recorder skips those of talkback.

**Test:** `random_changes_and_faults_air_nothing_that_was_hidden`.
