# A leader whose entries reached nobody kept its leadership

- **Found by** an independent tester (a model), in a review of an earlier fix. Nothing was saved while the leader's links dropped full-size packets.
- **Cause.** Entries had moved to their own connection, so the small heartbeats still passed.
- **Fix.** The probe of a slow transfer fills a packet and shares the heartbeats' connection. The outage is now 1.5 s. It costs 1.5 KB per slow append every 500 ms.
- **Test:** `a_leader_whose_full_size_packets_are_dropped_is_replaced`.

## Heartbeats between the probes

- **Found by** that test, which exceeded its 5 s on seed 35. Its runs vary because tokio wakes the receivers of a watch channel in random order.
- **Cause.** A probe blocked the heartbeats for 1 s, and the next came 500 ms later. Followers that missed the election in one such second started over.
- **Fix.** After a probe has timed out, each heartbeat to that replica waits for a probe until one passes. It costs a replica that returns one round trip.
- **Test:** `a_leader_sends_no_heartbeat_between_failed_probes`.

## Heartbeats between the timeouts of a small entry

- **Found by** the first test, on 1 of 480 runs. The heartbeats reached the two followers in turns, so that one of them always honored the lease.
- **Cause.** A small append times out after 1 s, which canceled its probe after 500 ms. No probe ever failed, so the heartbeats passed until the next one.
- **Fix.** An append that times out counts as a failed probe.
- **Test:** `a_leader_sends_no_heartbeat_between_timeouts_of_a_small_entry`.
