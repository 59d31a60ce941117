# A restore aired a track that had been blanked and then removed

**Found by:** An independent tester (a model), on real processes.

**Symptom:** About 180 pictures aired in 8 s.

**Cause:** A host reported only the edits of its current tracks.

**Fix:** Its report of [the record](../off-air-record.md) names the tracks that were removed under an edit. Each returns with a `blank` or `mute`.

**Test:** `a_track_that_was_removed_under_an_edit_returns_hidden_from_a_restore`.
