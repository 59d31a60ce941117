# A restart beside a dead replica found no witness

**Found by** an independent tester (a model), in the first version of [witness leases](../witness-lease.md). In each case the restarted replica waited for the dead one; no change was lost.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A rolling restart, as soon as each is ready | The restarted witness held no lease yet | It waits for one before Raft starts | `two_replicas_restart_in_turn_beside_a_dead_one_as_soon_as_each_is_ready` |
| An interrupted promotion had left a learner | Leases required exactly three members | They require three voters, and exclude only the third | `a_learner_that_never_caught_up_does_not_prevent_a_restart_beside_a_dead_replica` |
| The witness was catching up | It issued no ticket below its floor | It does, and adds its floor to the lease | `a_replica_that_catches_up_is_the_witness_of_the_current_one` |
| The dead replica could still call | Any request counted as contact | Only replies, a start and the requests of a leader or candidate do | `a_replica_restarts_beside_one_that_calls_but_accepts_no_connection` |
| Its machine refused connections, and then powered off | A timeout erased the refusal | Only a connection does | `only_a_connection_ends_a_refusal` |
