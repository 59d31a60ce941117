# A group with one distant replica stalls when a near one stops

**Found by** an independent tester (a model). With two near replicas and one at a round trip of 400 ms, the stop of either near one refused all changes
for 8 to 18 s. Release 0.2.0 did not recover at all.

**Cause.** The timeouts follow the distance of the fastest majority. They adapt only after five samples, which takes a new Raft instance and an election.

**Still open.** Measuring the majority that one failure would leave was considered and not built. Any slow or overloaded follower would then make the
two healthy replicas replace their instances, and so cause the outage that it should prevent.

**Test.** `known_issue_a_group_with_one_distant_replica_stalls_when_a_near_one_stops`.
