# A host exited without a log line

**Found by:** an independent tester (a model).

**How it showed:** A paused host resumed by itself and exited with status 0 when the shell that had started its run ended.

**Cause:** The kernel sends SIGHUP and SIGCONT to a process group that becomes orphaned while a member is stopped. A host takes SIGHUP as a request to leave, and logged no signal.

**Fix:** Every process logs `exiting on a signal` with its name. All other exits of a host already print an error or a panic.

**Test:** `a_hangup_is_an_exit_that_needs_no_confirmation_and_a_kill_is_not`.
