# A group with one distant replica stalls when a near one stops

**Found by** an independent tester (a model). With two near replicas and one at a round trip of 400 ms, the stop of either near one refused all changes
for 8 to 18 s. Release 0.2.0 did not recover at all.

**Cause.** The timeouts follow the distance of the fastest majority. They adapt only after five samples, which takes a new Raft instance and an election.

**Fix.** They now follow the majority that one failure would leave, so they have adapted before it. The earlier objection was that a slow follower would
cause an outage. It must answer after 320 ms to 2 s in five consecutive samples, and then costs one handover of the leadership. Without that handover the group
had no leader for seconds. A distant follower also always lags the latest entry, which at first counted as catching up and prevented the change. Fixing the timeouts at `init` was
not chosen, because a network that slows later would need an operator.

**Cost.** Such a group takes up to 2.8 s instead of 0.7 s to start an election.

**Test.** `a_group_with_one_distant_replica_saves_changes_when_a_near_one_stops`.
It passes on 59 of 60 seeds. In the other, changes stopped for about 3 s while the handover was still in progress.
