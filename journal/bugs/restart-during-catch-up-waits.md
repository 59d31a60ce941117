# A replica that restarted while it caught up waited for the dead leader

- **Found by** an independent tester (a model). Z was receiving 2 MB of missed changes when the leader died and Z's process restarted. The third replica had every entry, but nothing was saved for 30 s.
- **Cause.** The restart record held a floor that the disk had not reached, which looked like a rollback.
- **Fix.** A replica that catches up acknowledges only committed entries, and promises that to the other follower in a [witness lease](../witness-lease.md).
- **Cost.** If that follower fails during the catch-up, commits stop for up to 3 s. A start takes two more round trips, at most 200 ms.
- **Test:** `a_replica_that_restarts_while_it_catches_up_does_not_wait_for_the_dead_leader`.
