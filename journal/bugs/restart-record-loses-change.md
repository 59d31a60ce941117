# A stale restart record lost a saved change

- **Found by** an independent tester (a model). With Y down, X and Z saved a change. X died, and Z returned with its earlier disk within 10 s. Y and Z then served without the
  change, if Z's `/dev/shm` was restored too, or if Z had meanwhile run in another container or as another user.
- **Cause.** The [restart record](../restart-record.md) vouched for the disk, but nothing local can show that no other process has acknowledged an entry since.
- **Fix.** The record is deleted. Only other replicas give a floor, beside a dead one through a [witness lease](../witness-lease.md).
- **Cost.** If two of three replicas stop at the same moment, or all restart, those that return wait for the third or for `trust-disk`. That is forced. The replica protocol has version 5.
- **Tests:** `a_replica_that_restarts_from_an_image_waits`, `a_floor_from_a_leader_ends_the_lease_of_an_earlier_process`, `random_faults_with_process_restarts_lose_no_write`.
