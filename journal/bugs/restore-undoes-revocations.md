# A restore undid revocations that the old data still held

**Found by** a review of the documents (by a model). Tokens and invitations that were revoked after a backup worked again after
its restore.

**Cause.** `restore` had no input but the backup.

**Fix.** The procedure now starts with a backup of the latest readable state. `restore --latest-backup-file` takes its tokens,
invitations and session time. Revoking everything by default was rejected: each running host would exit in the middle of a show.

**Second fix.** The default was still unsafe. Without the option, `restore` now looks two levels below the directories of its new files, where
`mv data data.old` leaves the old ones, and uses the latest state of the same TLS key. It reads copies, so it locks and changes nothing there.

**Regression.** An independent tester (a model) restored the wrong backup, moved it away, and restored a newer one, which took the wrong one's credentials
because that group had run last. A state now records the clock floors of each restore, and only one that descends from the backup, through no older backup, counts
(`a_restore_takes_no_credentials_from_the_restore_of_an_older_backup`).

**Failed attempt.** Refusing to restore without either the option or a flag that waives it was safe everywhere. It was dropped because the documented
command, and each script that has it, would have failed at the moment of a disaster.

**Cost and limits.** A restore copies and replays each directory that it finds. A session that ended after the
backup returns without its credentials, as intended.

**Tests.** `a_restore_keeps_the_revocations_and_the_new_credentials_of_a_later_state`,
`a_restore_keeps_the_revocations_of_a_data_directory_that_was_moved_away`.

## A later group that may be a drill

**Found by** an independent tester (a model). After an earlier restore or a rollback of all disks, the search skipped the latest data directory without
a word, and a token that was revoked there worked again. Release 0.2.0 lost that revocation too, but always warned.

**Cause.** A state held only the valid credentials. One that is missing from a fork may be revoked, or may never have been there.

**Fix.** From rules version 4 on, the state records the hash and time of the last 65,536 revocations, also those by a replaced invitation, a removed host and an
ended session. A restore applies those that follow the backup, from each directory that ran after the one that gave the credentials, and passes them on.
Comparing a fork with the credentials that it started with was not built: a rollback has no such start, and a second restore would lose the difference.

**Cost.** A drill beside the live directory that ran after the live group's last command, and revoked something, revokes it in the restore too. The command lists
each such credential, and `--latest-backup-file` turns the search off. Revocations by release 0.2.0 are kept only from a directory that continues the backup.

**Tests.** `a_restore_keeps_the_revocations_of_an_earlier_restore_of_an_older_backup`, `each_end_of_an_invitation_is_a_revocation_unless_the_restored_group_ran_later`.
`a_restore_takes_no_credentials_from_the_restore_of_an_older_backup` no longer revokes a token in its first restore, because it expected that revocation to be undone.

## A later state on another machine

**Fix.** The command cannot ask the former replicas, which the procedure has stopped, and hosts know no tokens. But a restored group forms only once each of its
replicas runs. So each one that starts without data searches its own machine in the same way, and commits the revocations that it finds.

**Regression.** An independent tester (a model) left a drill's directory on such a machine, and its revocations ended the show, also at a later `add-replica`.
No operator sees them first there. So only the founding replicas search, and use only the groups from which this one was restored
(`only_a_group_from_which_a_state_was_restored_is_its_ancestor`). Each restore has an ID, because a tester then showed that a drill passed for an earlier restore of the same backup.
A live group that was restored after the backup has the same files as a drill, so the replicas skip it too.

**Limits.** The credentials are valid between the start of the group and that commit.
If no machine of the new group has a later state, its inputs equal those of a group that revoked nothing. It could then only refuse every restore, or end
every running host, so that case is forced.

**Test.** `a_new_replica_repeats_the_revocations_that_only_its_machine_holds`. It replaces the expected failure whose later state was on no replica's machine.

## A restart before the group has formed

**Found by** an independent tester (a model). The replicas with the old directories were restarted once while they waited for the first one. A revoked token then saved a change.

**Cause.** A replica searched only if it had no data files, which its first start creates.

**Fix.** It creates `revocation-search.pending` before those files, searches at each start while that exists, and removes it once it has committed what it found.
That also covers a kill between the start of the group and the commit. Searching at every start was not chosen: a drill on the old directory could then revoke credentials weeks later.
The message of `restore` and the manual now say that the replicas use only directories of the backup's own group.

**Test.** `a_new_replica_that_restarts_before_its_group_forms_still_repeats_the_revocations`.

## Data directories of release 0.1.3

**Found by** an independent tester (a model). `restore` reported that no later data directory was found beside one of 0.1.3, and a revoked token worked again.

**Cause.** The search recognized a group by the signer in its state, which releases before 0.2.0 did not store.

**Fix.** A state without a signer belongs to the group if it shares a token's hash, or a session's ID and creation time. `restore` uses it if the backup has no signer either,
and if its clock floor is later and no session's revision is lower.

**Limits.** A directory whose sessions have all ended and whose tokens are all revoked is not recognized; the command then prints its warning. A restore by a release
without epochs leaves no trace, so a drill of that release that ran last passes for the live group. The command prints which directory it has used.

**Test.** `a_restore_keeps_the_revocations_of_a_data_directory_of_release_0_1_3`, on an archive that 0.1.3 wrote.

## Revocations that a replica skipped silently

**Found by** an independent tester (a model). The revocation was saved by an earlier restore of the same backup, and lay only on other machines. The replicas skipped it without
a log line, and the manual said that nothing needed repeating. The same held for directories of 0.2.0 and earlier, which have no record of revocations.

**Not done.** Repeating them is unsafe. A later restore has the same files as a drill, whose revocations once ended a show (above). Before 0.2.1 a restore left no lineage, and a drill
of an older backup lacks every newer credential, so a comparison would end those hosts.

**Fix.** After it has repeated what it can, the replica logs the valid credentials that each later directory lacks. The message of `restore` and the manual say so.
They stay valid until the operator revokes them; `--latest-backup-file` avoids that. The list also names a credential that was created before the replica wrote it.

**Tests.** `a_new_replica_logs_the_revocations_of_an_earlier_restore_of_the_same_backup`, `a_new_replica_logs_the_revocations_of_a_release_that_recorded_none`.
