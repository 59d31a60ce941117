# With heavy jitter and three peers, shed video returns late

- **Found by** an independent tester (a model). A relay node with three peers and 0 to 50 ms of jitter needed over 40 s to restore its video after a dip
  of its uplink. With 30 ms of jitter it needed 1.6 to 4.1 s.
- **Cause.** A host with three or more peers subtracts no jitter. The delay at the end of an 80 ms probe then counts as a queue, and the probe measures about the old estimate.
- **Tried and undone.** The long probes of [a token bucket](shaped-uplink-overestimated.md), whenever a link's jitter allowance is at least 60 ms. The table has the
  simulated time from the end of a dip to 2 Mbps until the estimate is 10 Mbps, on six seeds. No variant reaches 3 s, and with 400 ms the test of the token bucket failed.

| Probe | Recovery |
|---|---|
| Unchanged | 5.9 s to over 30 s |
| 300 ms | 3.8 s to over 30 s |
| 500 ms | 5.4 to 10.2 s |

- **Test:** `known_issue_heavy_jitter_with_three_peers_delays_the_recovery_of_the_estimate`.

**The open case was fixed later** by [one estimator](../one-estimator.md). Its test is now `estimate_recovers_within_4_s_with_heavy_jitter_and_three_peers`.
