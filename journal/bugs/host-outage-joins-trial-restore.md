# After its own outage, a host still joined a trial restore

**Found by** an independent tester (a model). It tried the [fix for retired addresses](trial-restore-captures-live-hosts.md). A host that had no network for 13 s joined the trial, while the live group was healthy.

**Cause.** That fix counted the time since a current replica had answered, which also passes in the host's own outage.

**Fix.** It counts the time in which only retired addresses answer.

**Test.** `a_retired_replica_is_eligible_only_after_it_alone_has_answered_for_a_time`.
