# Status reported a missing track after its return

**Found by:** An independent tester (a model). The track was removed and added again within 80 ms.

**Cause:** Only a new encoder entry cleared `refused_input`, and the old entry survived.

**Fix:** A frame for a missing stream deletes its entry.

**Test:** `input_for_a_removed_track_is_reported_until_the_track_returns`.
