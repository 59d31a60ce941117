# A swap made a guest's encoder fail at its next start

**Found by:** An independent tester (a model).

**Showed:** The seat had a second video track, and the ingest URL named none.

**Cause:** The swap added that track without a word.

**Fix:** It asks first, and says that the URL must name its track.

**Test:** "a swap names the track that makes a guest's plain ingest URL ambiguous".
