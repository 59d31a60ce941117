# A restore dropped a settled `clear` that its backup held

**Found by** an independent tester (a model). A scheduled `clear` was `indeterminate` in the backup. Its publisher joined the restored group after the target.
The `clear` then vanished, and the `blank` was in force again.

**Cause.** A publisher lists the edits that no `clear` had ended when its incarnation did. The directors took a listed edit as a sign that the lost commands had
refused its `clear`. That is possible only for a `clear` that was still pending when the commands were lost.

**Fix.** From rules version 5 on, each start of the group records the next edit ID and the pending edits. A `clear` that was settled before the latest start, and was pending at none, stays.

**Not chosen.** Comparing the target with the time of the publisher's list. A `clear` with a later target may have been refused too, and would then end a `blank`.

**Limits.** If all replicas resume from memory snapshots, no start marks the loss, so a `clear` since the last start is still dropped, and its edit stays.

**Test.** `a_clear_that_was_settled_before_the_lost_commands_survives_a_late_rejoin`.
