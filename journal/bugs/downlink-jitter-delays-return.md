# With jitter on a downlink, shed video returns late

- **Found by** an independent tester (a model). A downlink with 0 to 50 ms of jitter fell to 2 Mbps for 6 s. Its video returned 7 to 27 s after the capacity, and after 2 s without the jitter.
- **Cause.** An increase needs two consecutive probes that pass 10% more than the estimate. Jitter reads as the probe's own queue, which lowers its result and delays the next probe by 1.5 s.
- **Test:** `known_issue_jitter_on_a_downlink_delays_the_return_of_its_tracks`.

## Failed attempts

Each attempt shortened the return, but none to 4 s on every seed, and each harmed a downlink that stays slow. None was kept. The figures are from the test's model with 0 to 50 ms of jitter.
The return is over 40 seeds and capped at 60 s. The other columns sum 16 lasting bottlenecks of 3 to 13.5 Mbps over 40 s, where each decrease follows a false increase or is itself false.

| Attempt | Return: median, maximum, s | Media packets dropped, queue of 20 ms | Decreases, 20 ms | Dropped, 100 ms |
|---|---|---:|---:|---:|
| None | 32, 60 | 20,284 | 35 | 632 |
| 1: after a probe that exceeded the estimate, the next has 1.5 times it, also after a queue | 8.0, 34 | 26,835 | 67 | 632 |
| 2: as 1, unless the probe added loss | 8.0, 34 | 22,855 | 48 | 632 |
| 3: the measured jitter does not postpone a probe | 9.4, 27 | 23,033 | 35 | 1,327 |
| 2 and 3 | 3.7, 13 | 26,902 | 45 | 1,337 |
| Every probe has 1.5 times the estimate while jitter is measured | 3.3, 13 | 32,183 | 71 | 1,591 |

Attempt 2 is the cheapest, and changed nothing with up to 10 ms of jitter. All rows include the first failed attempt for [a policed downlink](policed-downlink-undetected.md),
which moves the first row by about 1%. A probe of 120 ms is too short to resolve 25% of rate under this jitter, so a fix probably needs longer probes.

**The open case was fixed later** by [one estimator](../one-estimator.md). Its test is now `tracks_return_within_4_s_on_a_downlink_with_jitter`.
