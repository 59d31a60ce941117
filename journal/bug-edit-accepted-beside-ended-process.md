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
