# A disk from before the group grew formed a second group

**Found by** an independent tester (a model). A replica returned on a disk from before `add-replica`. It elected itself, acknowledged changes alone, and
later followed the real leader with those changes still applied. Three such replicas of five lost a saved change.

**Cause.** The [start-up floor](../startup-floor.md) took the voters to wait for from the stored membership, which was rolled back too.
And openraft assumes that committed entries match the leader's, so nothing noticed their replacement.

**Fix.** A start also waits for the replicas in:

- its group file and those of the other starting voters, unless a file only lags a replacement (`may_list_later_voters`);
- the latest membership that any replica has reported. Replicas announce theirs every 200 ms, which also finds a machine whose peers have all moved.

A sole voter whose group file lists only itself has nobody to ask. It listens for announcements for 1.5 s. If the creation time of `log.redb`
shows that the file is a copy, it waits for other replicas or `trust-disk` without a time limit.

A replica stops, and its directory never starts again, when a leader's log IDs contradict its committed one, or when it leads alone and learns of
a later membership. A start that not all voters confirmed skips up to 65,536 terms at random. Otherwise it could lead a term for the second time,
and different entries would have equal IDs. A read waits for a log ID instead of an index.

**Second fix.** A review of the code found two divergences that nobody reported. When the three earlier members of a group of five had formed
their group again, the two later ones only logged that they were not voters. And an image of a removed sole voter got no announcement; a host
that reached it started an epoch there and took its older manifest. Now:

- Replicas also announce their last committed membership, and hosts carry a [signed copy](host-keeps-old-replicas.md) of it.
- If at least half of its voters are at other addresses, a replica that lacks it refuses that host. Once one of those voters
  has answered, it stops if it still lacks it after a linearizable read. Unlike a comparison of terms, this cannot mistake a former leader for an image.
- At first a host's word alone stopped it. An independent tester (a model) then rolled back all machines to before a move, and the hosts ended the only
  group for good (`a_host_does_not_stop_a_rolled_back_group_whose_later_voters_are_gone`). Those hosts are still refused until a restore.
- Otherwise the later members cannot run alone. They stop, and name the command that saves their changes. Stopping the earlier ones instead would
  let one forgotten machine end a group whose operator had rolled it back on purpose.

**Still open, and why.** Compare run A, in which a group loses power and returns, with run B, in which it grows, saves a change, and its old
members return as they were at that moment of A while the later members are unreachable and no host connects. Disks, group files and messages are equal, and in both the
machine has its old ID and a new boot ID. A group that serves in A therefore serves in B. That leaves only refusals:

| Attempt | Result |
|---|---|
| Refuse the step from four to five voters unless all run, so that one of the first three always knows | Implemented. The simulation lost no write in 12 seeds. Reverted, because a group could no longer grow while a replica is down |
| Require `trust-disk` whenever a sole voter has rebooted | Not built: such a group would never recover from a power loss by itself |
| Refuse to grow a group of one | Not built: after the restore that replaces the growth, the image serves alone just the same |

**A snapshot with memory** starts no process, so the replica takes no floor, and can elect a candidate that lacks what it acknowledged. Compare run A, in which
the leader fails at the moment of the snapshot, with run B, in which it first saves a change with this replica alone, and the replica then returns to the snapshot.
Both survivors have the same memory, disks and messages in both, and must elect in A. A clock does not tell them apart: the monotonic one is part of the
snapshot, and the system clock steps only when a time daemon corrects it, after an election that takes 700 ms. Only the hypervisor knows. Its generation ID
was not tried, because no virtual machine was available, and not every hypervisor has one. The manual says to
boot from the disk. The simulation models it by skipping the floor; no virtual machine was run.

**Cost.** A group of one starts 1.5 s later. A group file that still lists removed replicas can make a restart of all replicas wait for them.

**Tests.** `simulation/membership_tests.rs`, whose random schedules add disks from before a growth, flipped bits, stalled disks and one-sided cuts;
`a_sole_voter_on_a_copied_directory_waits_until_its_disk_is_trusted`. `later_members_stop_when_all_earlier_ones_have_formed_their_group_again`,
`a_removed_sole_voter_that_returns_from_an_image_stops_when_a_host_names_the_later_voters`, `a_host_stops_an_image_from_before_the_move_and_keeps_its_manifest`.
Open: `known_issue_an_isolated_image_of_a_group_of_one_serves_alone`, `known_issue_three_members_from_before_the_growth_form_their_group_again`,
`known_issue_a_replica_that_resumes_from_a_memory_snapshot_votes_with_its_old_log`.

**Release 0.3.0.** A group of one no longer grows or moves, which removes the first open case: its image now is the whole group. That the operator's
restore leaves an old group behind is true of every restore. The detection of copied files is deleted, and with it the `trust-disk` after a copy; the
1.5 s of listening stay for groups that an earlier release has grown. Three members from before a growth to five are a majority of the five, so
their rollback is the limit that [the floor](../startup-floor.md) always had. Forbidding groups of two was considered, and dropped because removing a dead
replica before adding its successor passes through two. That file also has the rule for snapshots with memory.
