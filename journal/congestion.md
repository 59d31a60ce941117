# Repair under congestion

## Problem

On 100 one-core machines, the median uplink estimate fell from 25 to 20.6 Mbps. Video was 94% on time with freezes of 11 s, and
wire bytes per payload byte rose to 1.24. The median host received 5,654 duplicate fragments and sent 602 repair requests in 45 s.
Only 33 subscriptions were reported as shed.

## Reproduction

All runs are simulated: 12 hosts at the reference load, a limit of 25 Mbps, 20 s, seeds 1 to 3, `criteria.exclude_shed = true`.
The downlink runs have `site_delays_ms = [[25]]`. The last column counts every subscription that was shed at any time.

| `host_defaults`, before the change | Video on time | Longest freeze, s | Wire ratio | Shed |
|---|---|---|---|---|
| `uplink = "19.5Mbps"` | 100% | 0 | 1.11-1.12 | 47-51 |
| `uplink = "17Mbps"` | 100% | 0 | 1.13 | 65-67 |
| `uplink = "19.5Mbps", queue = "25ms"` | 99.7-99.9% | 0.4-1.5 | 1.12-1.15 | 46-58 |
| `downlink = "17.5Mbps"` | 75-83% | 10.1-13.2 | 1.55-1.86 | 71-103 |
| `downlink = "17.5Mbps", queue = "300ms"` | 53-70% | 12.5-17.6 | 1.85-2.63 | 39-88 |

A slow uplink does not reproduce the problem: the estimator finds it and the planner sheds. A bottleneck at the receiver does,
although the load fits. Its queue makes frames overdue, which causes hole requests and leases. It also raises the measured round
trip, which causes second copies. Each supplier checked only its own send queue, which was empty.

The machines probably had such a bottleneck: the median CPU load was 80%, and over a tenth of them had thousands of UDP receive errors.
That is an inference; the run was not repeated.

## Options

A direction of a link counts as congested while its latest packet queued for 30 ms or more. Each row covers the six downlink runs.

| Not sent over a congested link | Video on time | Longest freeze, s | Wire ratio | Shed |
|---|---|---|---|---|
| No restriction | 53-83% | 17.6 | 1.55-2.63 | 39-103 |
| Second copies | 97.6-100% | 4.4 | 1.09-1.20 | 0-63 |
| Also backfill for holes | 97.6-100% | 3.5 | 1.09-1.17 | 0-24 |
| Also leases for lag | 99.97-100% | 0.5 | 1.09 | 0 |

The last row stays. A longer path also appears as a queue, so requests resume when the parent has delivered nothing for 400 ms. That
exception changed none of the six runs. `lossy`, `heavy`, `relay-failure` and `global` (16 hosts, 15 s) deliver the same number of
frames as before, and the uplink runs above keep their on-time share.

The cost appears when all uplinks of 16 hosts fall from 26 to 19.5 Mbps for 3 of every 4 s. Video that is not shed is then 99.5-99.8%
on time instead of 99.8-99.9%. Less is shed, so slightly more frames arrive in total.

## Not changed

- A downlink below the demand still has no explicit shedding. At 15 Mbps (seed 1), video on time rose only from 66% to 82%.
  Hosts would have to report a downlink estimate to the planner.
- The estimate is 90% of the capacity, and the planner uses 85% of a lowered estimate. At 19.5 Mbps (seed 1) that sheds 19% of the video
  frames, of a load that arrives in full when the limit is 19.5 Mbps. Smaller margins were not tried.
