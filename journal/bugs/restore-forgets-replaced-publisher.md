# After a restore, a spare ended the fence of the process that it had replaced

**Found by:** An independent tester (a model). The backup preceded all joins. A publisher and its subscriber were partitioned, a spare
replaced the publisher, and the directors were restored. A `blank` was then `accepted` while the subscriber delivered 73 frames without it.

**Cause:** An epoch assumes one unknown process for each host, and the spare's signed checkpoint counted as proof that it was that one.

**Fix:** The snapshot after a join says whether another process of the host may still run, and the host repeats that when it joins again.
If its earlier join is lost, the epoch's fence is then kept for the other process.

Another tester (a model) found two variants. The host returned to its first machine after a spare had joined in the lost commands, and that
restart ended the only fence. So the first join after an epoch now ends nothing unless it comes from a process that was running. And a
process of release 0.1.x, which has no instance, was ended by a join with a new invitation; that join now ends none. The first tester
then found that only hosts with an invitation in the backup had an unknown process. Every host of the manifest now has one.

**Other option:** A gap in the incarnations shows a lost join too, but so does every plain restart since the backup.

**Cost:** Those edits are `indeterminate` until `edit confirm-stopped`, also if the other process exited before the restore, and
for each host that has no running process at a restore. The control
protocol has two more fields.

**Test:** `a_spare_that_joins_again_after_a_restore_keeps_the_fence_of_the_process_that_it_replaced`,
`a_host_retains_that_another_process_may_have_run_at_its_join`,
`a_restart_after_a_restore_does_not_show_that_no_spare_has_joined_in_the_lost_history`,
`a_join_with_a_new_invitation_does_not_end_a_process_of_an_earlier_release`,
`a_host_without_an_invitation_in_the_backup_may_have_joined_in_the_lost_history`.

## Hosts, sessions and spares that only the lost commands had

**Found by:** An independent tester (a model). A publisher and its subscriber were added after the backup and cut off. After the restore the
crew added them again, and a spare's `blank` was `accepted` while the subscriber delivered over 40 frames in 2 s without it.

**Cause:** An epoch assumed unknown processes only for the hosts of the restored manifest.

**Fix:** A session that has had an epoch assumes one for each performer's name when that is first added. A restore that finds or is given
a later state also takes every process that may run according to it, by the session's name. That covers a session which the backup lacks,
and a spare whose predecessor returns first.

Another tester (a model) deleted the restored session and created it again, which ended the first rule. A session now passes it on to the next one with its name
(`a_restored_session_that_is_created_again_still_assumes_the_processes_of_the_lost_history`).

**Cost:** Under a restored session's name, each new guest's edits are `indeterminate`, and in force, until one `edit confirm-stopped`.

**What remains:** without a later state, a session that the backup lacks has exactly the inputs of a new one, and a returning predecessor
exactly those of a history without its spare. A rule that is right for both accepts no edit of any host of any session after a restore until
the crew has confirmed that host, with no end, because a cut-off process can run for any time. After a rollback of all disks
even that fails: if no host of a surviving session reports it, the directors cannot tell it from a restart.

**Test:** `a_host_that_the_backup_lacks_may_have_joined_in_the_lost_history`,
`a_later_state_gives_a_restore_the_processes_of_a_session_that_the_backup_lacks`,
`a_later_state_gives_a_restore_the_spare_of_a_process_that_returns_first`, `known_issue_a_session_that_no_surviving_state_has_starts_without_fences`.

## A second restore

**Found by:** An independent tester (a model). In two sequences with two restores, a spare's `blank` was `accepted` while a cut-off process of its publisher ran.

**Cause:** A restore took the processes of a later state, but not the fact that one of its sessions had lost commands itself. And the names that had been
confirmed in a deleted session stayed exempt after another restore, whose lost commands had created that session again.

**Fix:** A restore takes that fact for each session name that its backup lacks, and forgets the confirmed names of all deleted sessions. The log's rules are unchanged.

**Test:** `a_later_state_tells_a_second_restore_that_a_session_has_lost_commands`,
`a_confirmation_in_a_deleted_session_does_not_cover_the_commands_that_a_later_restore_loses`.

## Failed attempt at what remains

The rule under "What remains" was built: each session of a restored group assumed an unknown process for each new performer, and no rejoin ended the unknown
process of an epoch. The known issue's test then showed the exposure. So did an ordinary session that was created a year after the restore: none of its hosts
could get `accepted` without `edit confirm-stopped`. Six existing tests failed too, all of which expect a case without exposure after a restore, such as a publisher that kept running. It was undone.

No rule can do better. Take two histories after one backup. In the first, nothing happens. In the second, a session is created, and a publisher and its subscriber
join it and are cut off. All disks are lost, the backup is restored, and the crew creates that session on other machines. Every input of the restored group is the
same in both, for as long as the partition lasts, so it gives the same verdict: `accepted` is wrong in the second, and anything else ends `accepted` for every new
session in the first. A time limit would be sound only if a publisher stopped without directors, which P5 forbids. The same holds for a lost spare that is cut off with each
host that saw its join. Only a person can tell the histories apart, so docs/api.md says what `accepted` does not cover.

**Superseded** by [the confirmation of a restore](../restore-confirmation.md), which also ends the open cases above.
