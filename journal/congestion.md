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

## Shedding for a slow downlink

[Probes](downlink-estimator.md) later replaced most of this detector.

The receiver sees the delay of every packet, so it needs no feedback. A saturated link delivers at a constant rate, which separates
it from random loss and from a longer path. Probing would need padding from peers; it was not built, because keyframes already exceed the
mean rate. Seeds 1 and 2; a cap on some hosts lasts 11 s.

| Downlink | Longest freeze before, s | First version, s | After the three fixes below, s |
|---|---|---|---|
| 15 Mbps on all hosts | 18.8 | 3.5 | 0.7 |
| 15 Mbps on two | 10.5 | 0.8 | 0.6 |
| 10 Mbps on two | 11.0 | 1.8 | 1.5 |
| 3 Mbps on one | 11.0 | 1.6 | 1.6 |
| 12 Mbps on two, 20 ms queue | 11.0 | 1.4 | 1.2 |
| 12 Mbps on two, 600 ms queue | 10.3 | 7.2 | 1.1 |

The fixes were measured together:

- With all downlinks slow, every sender saw delay on all links and lowered its uplink estimate, some to 8 Mbps. A receiver now
  withholds arrival times while its own queue is occupied.
- A lease was released only once the parent was on time, which the lease's own copy prevented.
- A headroom of 10% takes seconds to drain a long queue, so half the estimate is reported meanwhile.

With 40 hosts (`slow-downlink`, seeds 401-405), the overload outlasted the shedding, and freezes reached 3.7 s. Reporting 75% until
it ends, and at once instead of within 250 ms, gave 0.9-2.0 s. It sheds about two more videos per host briefly.

## Margins of a lowered uplink

On-time payload as a share of the 25 Mbps limits, seeds 1 and 2. The whole load is 0.61.

| Estimate after a probe | Planner's budget | Uplinks of 19.5 Mbps | 17 Mbps | Longest freeze, s |
|---|---|---|---|---|
| 90% | 85% | 0.50 | 0.41-0.43 | 0.8 |
| 90% | 92% | 0.54 | 0.46-0.47 | 0.5 |
| 90% | 95.5% | 0.55-0.56 | 0.49 | 0.9 |
| 95% (chosen) | 92% | 0.57 | 0.49-0.50 | 0.6 |

In the last three rows, hosts admit 97% of a confirmed estimate instead of 90%. A probe counts a part of any cross traffic as capacity: at
95%, the median queue beside a 6 Mbps flow was 34 ms. After a second decrease, probes therefore use 90% and ignore gains under an eighth.

A 25 ms queue at 19.5 Mbps stayed below the thresholds for both delay and loss, and froze video for up to 2.8 s. Accepting 15 ms of delay with
5% loss reduced that to 0.07 s.

## Stalling uplinks

With every uplink of 16 hosts stalled 10% of the time, one run had 2,962 leases and 66,842 duplicate fragments in 10 s. A stall of
80 to 160 ms looks like a failed parent, whose fragments then arrive after all. Each row applies one restriction to links that met a
queue in the last 5 s, except the last two, which apply to all links. Figures are means, and the worst freeze.

| Restriction | Seeds | Missed frames | Freeze, s | Wire ratio |
|---|---|---|---|---|
| None | 8 | 7,074 | 6.4 | 1.34 |
| Backfill covers only 140 ms | 8 | 5,750 | 3.1 | 1.24 |
| No unrequested lease | 4 | 6,108 | 5.2 | 1.30 |
| No second copy | 4 | 6,928 | 3.9 | 1.31 |
| **These three together** | 8 | 5,159 | 1.8 | 1.20 |
| No backfill for holes | 4 | 6,711 | 1.8 | 1.30 |
| A lease for lag only after 220 ms | 4 | 7,272 | 5.1 | 1.33 |
| The switch-back delay does not double | 4 | 6,445 | 4.3 | 1.31 |
| Switch back after 30 ms | 4 | 6,056 | 3.3 | 1.31 |

The combination stays. Adding the hole restriction or the early switch back gained little, and more than doubled the subscriptions
shed on 17.5 Mbps downlinks. With all machines stalled 15% of the time and a relay hang, the worst freeze fell from 2.5 to 1.1 s (8 seeds).
With two uplinks stalled 33% of the time and a hang (20 seeds), missed frames rose from 535 to 579, and one seed froze for 3.4 s; the
others stayed under 0.9 s, against 1.6 s before.
