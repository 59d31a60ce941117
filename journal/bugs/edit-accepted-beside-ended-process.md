# An edit was `accepted` while an ended process delivered frames without it

**Found by:** An independent tester (a model). A publisher and a subscriber were partitioned together. The publisher was removed
and added again, or both were replaced. A subscriber that was added again was also missing from `exposed_hosts`.

**Cause:** A fence ended with its publisher's removal, and knew subscribers only by name, so a new process confirmed it for an old
one.

**Fix:** The session keeps one fence for each ended incarnation, with the processes that may receive it. Only that process's
confirmation, its exit report, a join of its instance or the crew's `edit confirm-stopped` bounds it. A host that is added again
inherits the fences of its name. A rejected host reports its exit, so removing connected hosts leaves nothing to confirm. Entries
of earlier rules replay with the old fences, which the first new command converts.

**Cost and limits:** If two machines fail together and are both replaced or rebooted, their edits stay `indeterminate` until the
crew confirms that. An ended process that reaches no other host does not prevent `accepted`, although its own output lacks the
edit; otherwise every replaced laptop would need that confirmation. A session that is deleted and created again starts without
fences.

**Test:** `a_publisher_that_is_removed_and_added_again_keeps_its_fences`,
`a_replacement_does_not_confirm_a_fence_for_the_process_that_it_replaced`,
`the_crew_can_confirm_that_either_replaced_process_has_stopped`.

## The process's own readers, deleted sessions and spares after a restore

**Found by:** A review of that fix (by a model). All three were left as its limits.

**Cause:** Settlement ignored the ended process itself, although its compositor may still broadcast the track, and its fence was
forgotten after a minute. Deleting a session deleted its fences. After a restore, any join under a subscriber's name counted as the end
of that name's unknown process.

**Fix:** An edit is `accepted` only if each ended process of the publisher is known to have stopped, and rules version 4 keeps the
fence until then. A deleted session leaves the list of its running processes to the next one with its name; their exit reports still
count after the deletion. The join of a new process ends no process of the lost history. Merging two fences keeps the tracks of either.

**Cost:** After a crash with a reboot, a move to a spare machine, a crash on another system than Linux, or a restore that predates the
process, a host's edits are `indeterminate`, and in force, until `edit confirm-stopped`. Seven tests expected `accepted` there. They now
expect exactly the publisher in `exposed_hosts`, and `accepted` after the confirmation.

**Test:** `an_edit_is_not_accepted_while_an_ended_process_may_have_local_readers`,
`a_session_that_is_created_again_awaits_the_processes_of_the_deleted_one`,
`a_spare_with_a_copied_key_does_not_end_the_exposure_of_a_subscriber_of_the_lost_history`.

## A process that started beside its predecessor

**Found by:** An independent tester (a model), as a regression. Its later crash and restart left the edits `indeterminate`, where 0.2.0 accepted them.

**Cause:** It never held the key's lock, so no later process could prove its end.

**Fix:** There are four lock files. A process takes the first free one, and writes its ID and the lock's identity into it. It reports the last holder
of each free lock as exited, unless the identity shows that the file is a copy or from before a reboot.

**Rejected:** Taking the one lock once the predecessor has gone. That fails if the predecessor hangs, or if the crash comes first.

**Test:** `a_restart_proves_the_crash_of_a_process_that_started_beside_its_predecessor`,
`a_process_proves_the_end_of_exactly_the_holders_whose_locks_are_free`.
