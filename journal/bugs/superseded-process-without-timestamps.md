# A replaced process that tried to join again left edits `indeterminate` for 12 s

**Found by** CI: `removeWithoutControlLinks` in the partition test expected `accepted` and got `indeterminate`.

A process that is replaced within 2 minutes of its first join joins again, and is then superseded. Its last `Hello` showed
that it had stopped, but not which timestamps it had sent. The directors therefore assumed the greatest possible lead of 12 s.
Together with a subscriber that had ended in the same way, this made every edit of the new process `indeterminate`. The test
failed only if the plan offered that host as the publisher of a step within those 12 s.

**Fix.** The `Hello` has the final timestamps of the ended incarnation, and the replica commits them as an ordinary exit.

The step was also wrong. A removed host whose connection has closed cannot report its exit, and docs/api.md allows 12 s after
`edit confirm-stopped`. The step now waits for that time if its publisher has just been removed. A first version waited for any
accepted edit; an independent tester (a model) showed that this would also have hidden the bug above.

**Test.** `a_superseded_join_bounds_the_exposure_by_the_timestamp_that_its_process_sent` and
`a_host_that_joins_again_states_the_greatest_timestamp_that_it_sent`.

## The rejoin that succeeds

**Found by** CI again: the step failed in 2 of 4 runs. For release 0.2.1 it waited after a superseded process too, which also hid the bug above.

**Cause.** A superseded process first joins successfully once, because the first join of its replacement has no start time. The replacement then
joins again too. Each of those joins ended an incarnation without timestamps, and the process's later confirmation was ignored, because the other
one had already confirmed the fence.

**Fix.** From rules version 5 on, a join with a proven checkpoint counts as the exit of that checkpoint's incarnation, with its final timestamps.
The step waits only after removals again. With two replaced publishers on real processes, the `blank` of each was `indeterminate` with release 0.2.1, and is now `accepted`.

**Not chosen.** Applying the timestamps to every fence with the same process ID. The host would have to accumulate what it received across
incarnations, and a delayed join could bound a later incarnation. A checkpoint of an earlier epoch still bounds nothing, because the fences of an
epoch also stand for the processes of the lost commands.

**Cost.** A new rules version. No message has changed.

**Tests.** `the_final_timestamps_of_rejoins_decide_the_verdict_after_two_replacements`, `a_rejoin_bounds_the_exposure_by_the_timestamp_that_its_process_sent`,
`a_rejoin_after_a_restore_does_not_bound_the_frames_of_the_lost_history`, `a_log_of_release_0_2_1_replays_to_the_state_that_release_had`.
