# A track that returned after 10 s aired what its blank had hidden

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 106 of 150 blanked pictures aired, with a stated delay of 20 s.

**Cause:** The publisher dropped the end after 10 s.

**Fix:** In [the record](../off-air-record.md), the same name inherits at any time, and another for 70 s.

**Test:** `a_track_inherits_the_edit_of_its_namesake_at_any_time_and_that_of_another_within_70_s`.
