# A disk from before the group grew formed a second group

**Found by** an independent tester (a model). A replica returned on a disk from before `add-replica`. It elected itself, acknowledged changes alone, and
later followed the real leader with those changes still applied. Three such replicas of five lost a saved change.

**Cause.** The [start-up floor](startup-floor.md) took the voters to wait for from the stored membership, which was rolled back too.
And openraft assumes that committed entries match the leader's, so nothing noticed their replacement.

**Fix.** A start also waits for the replicas in:

- its group file and those of the other starting voters, unless a file only lags a replacement (`may_list_later_voters`);
- the latest membership that any replica has reported. Replicas announce theirs every 200 ms, which also finds a machine whose peers have all moved.

A sole voter whose group file lists only itself has nobody to ask. It listens for announcements for 1.5 s. If the creation time of `log.redb`
shows that the file is a copy, it waits for other replicas or `trust-disk` without a time limit.

A replica stops, and its directory never starts again, when a leader's log IDs contradict its committed one, or when it leads alone and learns of
a later membership. A start that not all voters confirmed skips up to 65,536 terms at random. Otherwise it could lead a term for the second time,
and different entries would have equal IDs. A read waits for a log ID instead of an index.

**Still open.** A disk image, or an overwrite in place, keeps the creation time. A machine that returns that way to a group of one, group file
included, and hears from nobody, has exactly the inputs of a group of one that restarts. It serves until another replica reaches it and then
stops; what it acknowledged is only in its own directory. Likewise, the three members of an earlier group of three cannot know that it grew if
none of their disks or group files says so and no later member reaches them.

**Not chosen.** Requiring `trust-disk` at every start of a sole voter would close the first case, but such a group would never recover from a power
loss by itself. Refusing to grow a group of one would remove a working procedure.

**Cost.** A group of one starts 1.5 s later. A group file that still lists removed replicas can make a restart of all replicas wait for them.

**Tests.** `simulation/membership_tests.rs`, whose random schedules add disks from before a growth, flipped bits, stalled disks and one-sided cuts;
`a_sole_voter_on_a_copied_directory_waits_until_its_disk_is_trusted`. The open case is `known_issue_an_isolated_image_of_a_group_of_one_serves_alone`.
