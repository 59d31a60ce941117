# A connected majority saved or routed nothing

**Found by** an independent tester (a model). Each outage lasted as long as its fault, and the last one 10 s longer.

| Fault | Cause | Fix |
|---|---|---|
| The leader's port is blocked | Heartbeats use the leader's connections, and requests the followers' | Followers probe the leader. It hands over after 2 s without probes from a majority |
| A follower cannot connect to the leader | It kept its hosts and dropped their reports | It reports no leader after 2 s without a reply, or 5 s behind the log |
| The leader reaches one follower of four | Its heartbeats renewed that follower's lease | After 1 s without a majority it sends nothing for 1.2 s |
| A replica restarts beside a stalled disk | It only repeated its request to a leader that could not commit | It then takes its floor from the reports of all voters |
| A partition has ended | A connection that carried only notifications stayed in TCP's backoff | Periodic calls time out on it, which replaces it |

**Failed attempt.** openraft's `quorum_loss_probe_interval` fixed the third row, with an outage of 1.0 s against 1.8 s now. But it acts as soon as the
350 ms lease expires. With a round trip of 200 ms a median read took 1.17 s against 0.32 s now, and with 300 ms a write failed.

**Cost.** 10 to 20 small calls per second from each replica to each other.

**Tests.** The first five of `simulation/availability_tests.rs`, and `a_stalled_connection_that_carries_only_messages_is_replaced`.
