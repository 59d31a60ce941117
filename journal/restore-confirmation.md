# A restore trusts nothing until it is confirmed

**Problem.** A restore on new machines made revoked tokens valid again, and an edit could be `accepted` beside a cut-off process that only the lost
commands knew: in a lost session, or after two restores. Release 0.2.2 searched nearby directories for a later state, guessed which of them was a test
restore, merged their revocations, and assumed an unknown process for each host. Each tester found another case, because no input of the
restored group [tells the histories apart](bugs/restore-forgets-replaced-publisher.md). Only the operator can.

| Option | Result |
|---|---|
| Void all credentials | 4,000 hosts cannot be invited again during an outage |
| Confirm each host | Built earlier and undone: no session of a restored group ever got `accepted` without a command for each host |
| Let running hosts rejoin at once | It admits a host that was revoked while it was cut off |
| Start restarted publishers hidden | Not built: they cannot join before the confirmation, and the crew can repeat a `blank` until then |
| **Suspend, and confirm once** | Chosen |

A suspended host gets `Unavailable`, not `Expired`, so it keeps its incarnation and its media. A rollback that one host reveals suspends the whole
group, because all sessions share the log. A confirmation covers every loss before its time; otherwise each session's first host would ask for
another. A later loss suspends again even while a confirmation is due: the first version did not, so after a rollback to an unconfirmed state a token
that had been created in it and revoked since worked, and was not listed. It also [closes the connections](bugs/suspension-leaves-connections-open.md) of the other sessions. `--latest-backup-file` stays, because it is a statement and not a guess.

**Cost.** The show cannot be controlled until an administrator acts. A false confirmation brings the old wrong answers back, and also those that the
assumed processes had prevented. A rollback of all disks that no running host witnesses is still a restart to the replicas.

**Revocations.** A host reveals only the loss of an update that it has applied, and none got one for a revoked token. So a rollback that lost nothing else made the token valid again.
Now each revocation sends an empty update: to all running hosts for a token or an ended session, and to the session's hosts for an invitation. Sending each invitation's to all hosts would
take 16 million messages to invite 4,000 hosts again. A counter of revocations in the checkpoint would do the same with a new field and a second comparison.

**A group does not shrink to one,** because it could never grow again. `remove-replica` and `add-replica --replace` share the check.

**Deleted.** The search, the lineage of restores and the log of revocations. The assumed processes remain only to replay older entries.

**Tests.** `no_edit_is_accepted_until_a_restore_is_confirmed_whatever_it_has_lost`, `a_restore_or_a_revealed_rollback_suspends_exactly_the_earlier_credentials`,
`one_confirmation_covers_a_loss_that_a_later_host_reveals`, and the partition test, which requires delivery during the suspension.
