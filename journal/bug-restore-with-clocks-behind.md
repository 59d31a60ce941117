# Timestamps step back after a restore with all clocks behind

**Found by:** The fault campaign, with the replicas' clocks set back during each restore (seed 44004096, 1 of 31 such runs). A publisher
that had restarted meanwhile began 1.1 s before its last delivered timestamp.

**Cause:** Not confirmed. The session clock restarts behind, and only a running host's evidence raises it. The restarted publisher
appears to take the session time before that.

**Still open:** No fix was tried. The campaign draws only forward steps, because the P1 check allows one jump of the version for each restore,
and that evidence causes a second.

**Test:** `known_issue_timestamps_step_back_after_a_restore_with_all_clocks_behind`.
