# A host that had exited in an orderly way was never `accepted` again

**Found by:** An independent tester (a model), as a regression of [requiring a known stop](edit-accepted-beside-ended-process.md).
The host ended on SIGHUP, on a rejection of its next connection, or on SIGTERM during an election, and returned after a reboot.

**Cause:** An exit was known only from one report on an established connection, and SIGHUP killed the process.

**Fix:** Each process has a random ID, and writes it to `KEY_FILE.exits` once it has stopped its media. A join lists the last 8. On Linux,
SIGHUP is a shutdown signal for a host, unless it is ignored.

**Other options:** Repeating the report helps no host that is offline or whose invitation is gone. Letting the next process take over the
instance would let two copies of one disk image prove each other's end.

**Limit:** After SIGKILL or a power failure and a reboot, the disk is the same as an image of a machine that still runs, so only the crew
can tell. A spare needs a copy of the file.

**Test:** `a_hangup_is_an_exit_that_needs_no_confirmation_and_a_kill_is_not`, `a_host_under_nohup_outlives_a_hangup`,
`a_join_proves_the_exit_of_exactly_the_processes_that_it_names`.
