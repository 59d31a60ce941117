# A rejoin after a restore aborted the replicas at every start

**Found by** an independent tester (a model). A name was a monitor in the backup and a private performer in the latest backup. Its join aborted two of three replicas, again at each replay.

**Cause.** The restore matched invitations by name alone, so the performer joined as the monitor. The merge of its privacy expected `update_host` to succeed, which refuses a monitor.

**Fix.** The merge returns its errors, and the join is rejected with the reason, so a private host never joins as a public one. The invitation of a monitor passes only to an equal monitor; a performer would otherwise have received every track. No replica ever applied such a join, so a log that has one now replays.

**Test.** `a_host_whose_role_the_restore_has_changed_joins_as_privately_as_before_or_is_rejected` restores 400 random histories.
