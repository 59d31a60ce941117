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

**Still open.** The step failed again in 2 of 4 runs. A superseded process first joins successfully once, because the first join of its
replacement has no start time. That join ends its first incarnation without timestamps. By the code, its later confirmation is then ignored, because the
replacement has already confirmed the fence. The fix to try is to apply `final_timestamps` in `record_join`, under a new rules version.
Until then, the step also waits after a superseded process, and `known_issue_a_rejoin_discards_the_final_timestamps` shows the cause.
An independent reviewer (a model) noted that this test lacks the second host that makes the verdict `indeterminate`, and that the wait
also hides a regression of the fix above. Narrow the wait to removals again with the fix.

**Test.** `a_superseded_join_bounds_the_exposure_by_the_timestamp_that_its_process_sent` and
`a_host_that_joins_again_states_the_greatest_timestamp_that_it_sent`.
