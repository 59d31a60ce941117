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

**Cost and limits.** A restore copies and replays each directory that it finds. If the later state is only on another machine, the command has the same
inputs as if none existed. It could then only refuse, or revoke everything, so it says that the revocations are undone. A session that ended after the
backup returns without its credentials, as intended.

**Tests.** `a_restore_keeps_the_revocations_and_the_new_credentials_of_a_later_state`,
`a_restore_keeps_the_revocations_of_a_data_directory_that_was_moved_away`, `known_issue_a_restore_undoes_revocations_that_only_another_machine_holds`.

## A later group that may be a drill

**Found by** an independent tester (a model). After an earlier restore or a rollback of all disks, the search skipped the latest data directory without
a word, and a token that was revoked there worked again. Release 0.2.0 lost that revocation too, but always warned.

**Change.** The command names each skipped directory that ran later than the one that it used. The revocation is still lost, so the bug stays open.
Not tried: dropping each credential that such a group started with and no longer has.

**Tests.** `a_restore_names_a_later_data_directory_whose_revocations_it_skips`, `known_issue_a_restore_undoes_the_revocations_of_an_earlier_restore_of_an_older_backup`.
