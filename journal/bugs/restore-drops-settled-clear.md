# A restore dropped a settled `clear` that its backup held

**Found by** an independent tester (a model). A scheduled `clear` was `indeterminate` in the backup. Its publisher joined the restored group after the target.
The `clear` then vanished, and the `blank` was in force again.

**Cause.** A publisher lists the edits that no `clear` had ended when its incarnation did. The directors took a listed edit as a sign that the lost commands had
refused its `clear`. That is possible only for a `clear` that was still pending when the commands were lost.

**Fix.** From rules version 5 on, each start of the group records the next edit ID and the pending edits. A `clear` that was settled before the latest start, and was pending at none, stays.

**Not chosen.** Comparing the target with the time of the publisher's list. A `clear` with a later target may have been refused too, and would then end a `blank`.

**Regression.** An independent tester (a model) rolled the disks back without such a start: under release 0.2.1, or while one replica kept running. After the next start,
a `clear` that the publisher had refused in the lost commands ended its `blank`. The session now also records when a `clear` of each publisher last became
`indeterminate`, and that must not be later than the publisher's checkpoint.

**Limits.** In doubt, the `clear` is dropped and its edit stays, as before. That is so if no start has followed it, if only release 0.2.1 has settled the publisher's
clears, or if any of them became `indeterminate` after the publisher's last update.

**Tests.** `a_clear_that_was_settled_before_the_lost_commands_survives_a_late_rejoin`,
`a_clear_that_was_settled_after_a_rollback_without_a_start_is_dropped_after_the_next_start`.
