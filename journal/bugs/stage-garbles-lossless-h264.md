# The stage garbled lossless H.264

**Found by:** An independent tester (a model). A mask changed the whole picture.

**Cause:** OpenH264 does not decode the transform bypass.

**Fix:** The stage refuses it with that cause, as it does 4:4:4.

**Cost:** Such a track is withheld under a mask.

**Test:** `a_lossless_stream_is_refused_instead_of_garbled`.
