# Hosts shared one API token

**Found by:** An independent tester (a model).

**Showed:** A guest's link also opened the other guests' hosts in that directory, and one token served all of a user's shows.

**Cause:** The default token file had one name.

**Fix:** The file belongs to the host and session that created it, and others get their own. A file that exists already, from the user or an earlier release, still serves all, because scripts and OBS rely on it.

**Test:** `each_host_of_each_session_keeps_its_own_token`.
