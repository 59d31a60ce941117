# A track that returned after 10 s aired what its blank had hidden

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 106 of 150 blanked pictures aired, with a stated delay of 20 s.

**Cause:** The publisher dropped the end after 10 s.

**Fix:** In [the record](../off-air-record.md), a track that is added inherits at any time.

**Test:** `a_track_inherits_the_edit_of_its_namesake_and_of_the_other_removed_tracks_of_its_host`.
