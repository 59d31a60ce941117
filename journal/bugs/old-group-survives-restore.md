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

**An image of a group of one.** On real processes, a group of one was restored as three, and its machine then returned to an image with the old group file. It served alone at a voter's address,
accepted a revoked token and saved changes, because it contacts nobody. Now the handshake also carries the restore time of a formed group, with a proof under the shared TLS key.
A sole voter that gets a later one exits. It waits 1.5 s at its start, in which a running leader connects. Larger groups do not use this, so a drill that names one of their addresses stops none of them.
An image that no message reaches has the inputs of a restart, so that case is forced, and the manual says to delete such images. With the new group file, the old directory refuses to start.

**An independent test of that fix,** by a model that did not write it, on real processes. A client sent a change with a token that was revoked after the image, every 100 ms.

| The restored group | Result |
|---|---|
| Three replicas: two running; also after 25 s; both restarted; one running; one restarted | In 30 of 30 starts the image exited within 0.61 s, and saved nothing |
| One replica at the image's address, with a running host | The host's handshake suspended the tokens 0.2 s after the image was ready, and the host kept its manifest. **Two changes were saved before that** |
| No restore, only the rollback, with a running host | The same after 0.3 s, also with two changes |

So a host does not stop an image. It reveals a rollback, as for any group, and until it connects the image has the inputs of a restart. Holding all requests for a host's
longest retry interval after each start of a group closes that window when a host runs; [it was built later](image-accepts-revoked-token.md). Tests: `crates/cli/tests/api/replica_image.rs`.

**Tests.** `a_group_stops_once_its_restore_has_formed_at_the_address_of_a_voter`, `an_image_of_a_group_of_one_stops_when_its_restored_group_connects_to_it`, `a_host_of_a_restored_group_does_not_return_to_the_old_one`.
