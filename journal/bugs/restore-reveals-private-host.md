# A restore revealed the address of a private host

**Found by** an independent tester (a model). A host that was made private after the backup joined again as a public one, and
exchanged packets with performers.

**Cause.** The host forgot its privacy with its incarnation.

**Fix.** Its join states it. After an epoch, the same command first saves an `update_host` by `restore`, which the crew can undo.

**Limit.** A host that was not running has no memory of the lost change.

**Tests.** `a_running_host_stays_private_after_the_restore_of_a_backup_in_which_it_is_public`,
`a_host_that_joins_again_states_that_it_was_private`.
