# A trial restore on retired machines took hosts from the live group

**Found by** an independent tester (a model). During a rolling restart, 3 or 4 of 6 hosts joined the trial and stayed away. With an older backup, hosts and pool machines exited.

**Cause.** A host kept trying the addresses of its invitation beside the current replicas, and a restore keeps the TLS key.

**Fix.** A host or pool machine uses a retired address only once that has answered for 10 s while no current replica has. It still sends its list of replicas there at once, so that an image from before the move stops. Dropping retired addresses was rejected: after the loss of the new machines, a real restore may use the old ones.

**Test.** `a_retired_replica_is_eligible_only_after_it_alone_has_answered_for_a_time`.

**Cost and limit.** A real restore at retired addresses gets its hosts 10 s after its start. A trial there during a longer outage of the whole group has the inputs of such a restore, so the manual says to use other addresses.
