# A restore with a wrong clock returned hosts to an older version

**Found by** an independent tester (a model). After one replica had run 60 s ahead, or with `restore` on a machine 60 s behind,
six running hosts went from version 11 to 8, and version 9 was issued twice.

**Cause.** `restore` derived the jump from its own system clock minus the session's creation on the session clock, which saturated
to 0. Hosts then counted as being of an earlier epoch and were never compared, and a host forgot its version when it joined again.

**Fix.** `restore` reads no clock. The new group starts the epochs, on the time of its majority or that of the backup. A host
presents its last checkpoint and clock reading, both signed by a replica; they move the clock, and start another epoch if the
first was too low. The host also refuses an older version or incarnation itself. Refusing a restore whose clock precedes the
backup was rejected: a session clock that once ran ahead would block recovery.

**Cost and limits.** If most replicas' clocks are behind and no host runs, nothing knows how much time was lost. The jump then
covers only the session's age in the backup.

**Tests.** `a_running_host_moves_all_counters_and_the_clock_of_a_group_that_started_with_a_slow_clock`,
`a_host_that_joins_again_refuses_an_older_version_and_a_repeated_incarnation`, stored schedule
`restore-with-edits-and-slow-clocks`.
