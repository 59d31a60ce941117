# The old group kept saving changes after a restore

**Found by** a review of the code. Two of three replicas were unreachable during a restore, so nobody stopped them. They kept their majority and accepted
the same tokens and invitations. A host that moved between the groups started an epoch in each, and took its manifest.

**Cause.** The groups had different group keys, and each took the other's replicas for misconfigured.

**Fix.** A restore writes its time into the group file, always later than that of the backup's group. A group that has formed sends it before the handshake,
under the TLS key that both share. A replica exits when a later group answers at the address of one of its voters. It also refuses a host that has
joined a later group at mostly other addresses.

**Regression.** An independent tester (a model) ran a drill on a retired machine, which stopped a replica that had missed that retirement. The membership
now comes from a linearizable read (`a_drill_on_a_retired_machine_does_not_stop_a_replica_that_missed_its_retirement`).

**Not chosen.** The new group could stop the old one at any address, but so would a restore drill. For the same reason a host's word stops no other group.

**Cost and limits.** The exit is not recorded on disk, so a mistaken restore can be undone. Until the partition ends, the old group cannot know of the
restore, and saves the changes of a crew that reaches it. A host of an abandoned restore needs a restart without its `.replicas` file.

**Tests.** `a_group_stops_once_its_restore_has_formed_at_the_address_of_a_voter`, `a_host_of_a_restored_group_does_not_return_to_the_old_one`.
