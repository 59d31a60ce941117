# A leader whose entries reached nobody kept its leadership

- **Found by** an independent tester (a model), in a review of an earlier fix. Nothing was saved while the leader's links dropped full-size packets.
- **Cause.** Entries had moved to their own connection, so the small heartbeats still passed.
- **Fix.** The probe of a slow transfer fills a packet and shares the heartbeats' connection. The outage is now 1.5 s. It costs 1.5 KB per slow append every 500 ms.
- **Test:** `a_leader_whose_full_size_packets_are_dropped_is_replaced`.
