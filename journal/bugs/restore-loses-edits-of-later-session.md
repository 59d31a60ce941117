# A restore lost the edits and breaks of a later session

**Found by:** A model, by reading the code. A test on virtual time then showed it.

**Showed:** A session that only the latest backup had was created again without them.

**Cause:** The merge visited only the sessions of the restored backup.

**Fix:** What each session had off air passes by name, and waits until that session and its hosts exist.

**Test:** `a_session_that_only_the_latest_backup_has_is_created_again_with_its_blank_and_its_break`.
