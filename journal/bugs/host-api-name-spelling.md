# The host's API ignored equivalent spellings

**Found by:** An independent tester (a model). A name in NFD published nothing, and read no frame or edit.

**Cause:** The host compared bytes.

**Fix:** Filters compare folded names. Publishers and outputs use the manifest's spelling.

**Test:** `publishers_and_readers_may_use_an_equivalent_spelling`.
