# Uplink estimator

## Problem

An uplink can fall below its configured limit without notice. At a third of 25 Mbps, a 100 ms router queue fills in 100 ms and then drops
half of all packets, audio included. Each link carries too little traffic to measure capacity, and delay on one link is more often that
peer's path or CPU.

## Design

All links share one queue, so a single undelayed packet to any peer disproves congestion, and while the queue is occupied its output rate is
the capacity: send rate × (1 − loss) / (1 + growth of the delay). The estimator sets the rate in one step from that measurement.
Multiplicative decrease was not built: at 0.85 a step, halving the rate takes five feedback rounds of about 140 ms.

Figures are from `cargo test -p trackmesh-transport estimator -- --nocapture` (virtual clock, 20 ms one way, 2 ms jitter, 16 Mbps offered).

| Case | Result |
|---|---|
| 25 to 8.3 Mbps, 2 to 16 hosts, 8 runs | detected in 162-196 ms; first estimate 86-91% of capacity; afterwards median queue 0 ms, maximum 29 ms |
| Capacity returns, no media | back at the limit in 2.4 s; padding averaged 0.49 Mbps before |
| 6 Mbps of paced cross traffic on an 18 Mbps uplink | estimate 11.7 Mbps; queue at most 66 ms, so no packet dropped |
| 15 ms jitter, 10% loss, a dead, slow or congested peer, a 60 ms longer path, CPU stalls | no decrease |

## What failed

| Version | Cross traffic: median and maximum queue | Cause |
|---|---|---|
| Any delay that lasts 800 ms without a 3% deficit is path delay | 99, 100 ms; estimate 25 Mbps | Slow growth was absorbed into the baseline |
| Only abrupt, flat delay, or delay that survives a decrease | 88, 100 ms | Draining and later growth cancelled out |
| Reports of a draining queue are discarded | 20, 75 ms | The drain period was computed from a delay that was 100 ms old |
| Drain until a peer reports an empty queue, also after a probe | 0, 66 ms | |

Requiring 60 ms of delayed packets took 224 ms to detect the drop between two hosts; 45 ms takes 193 ms. With a quorum of one peer instead
of three, one congested peer among three lowered the estimate.

## Bottlenecks without a queue

A 5 ms router queue never reaches the delay threshold, so sustained loss over 15% on most links also lowers the estimate. For a capacity
of 8 Mbps it is 7.0-7.6 Mbps from 1 s after the drop. The cost: 25% random loss lowers the estimate for 0.75 s before that is reverted.

- Accepting a probe on one peer's loss-free report raised the estimate to 12.5 Mbps. After a decrease for loss, a probe now awaits the
  reports of all links.
- Counting feedback intervals that began before the drop measured a capacity of 10.8 Mbps. They are now excluded.

## Recovery from the minimum

A host whose media was dropped for a second lowered its estimate to 500 kbps, and could stay there for
over 10 s. At that rate packets are 20 ms apart, so often none fell within 8 ms of the end of a probe.

| Version | Longest freeze in `mixed-faults --engine sim` |
|---|---|
| Before | 6.5 s (5 hosts, 40 s) |
| The tolerance includes one packet time, a probe is evaluated after 500 ms, and one that met no limit doubles the next | 1.5 s (the same run); 1.6-1.8 s (8 hosts, 3 seeds) |
| After a decrease for loss, that next probe goes to the limit | 0-0.07 s (8 hosts, 3 seeds) |

Doubling after any increase raised the router queue at a real bottleneck from 28 to 66 ms.

## Repeated stalls

With the whole network stalled for 100-160 ms of every 200 ms and no bottleneck, the estimate fell in 3 of 3 runs. A receiver reported the
first late packet of each stall, but reported the empty queue only after a long episode, so the sender saw one standing queue. The receiver
now follows every report of delay with a report of the empty queue. The estimate then fell in no run, and detecting a real drop still takes
162-196 ms.

A false decrease also lasted long, because the first probe came 1.2 s later. If the queue empties within 200 ms of a decrease, the host now
probes at once, at twice the estimate. After a bottleneck that ends when it is detected, the estimate is back at the limit in 763 ms. A
window of twice the measured delay was tried first; recovery then still took 2,321 ms.

## Stalls of the host's own machine

A machine holds the packets that it sent just before a stall. Two consecutive stalls then look like one growing queue, and the send rate across
them is tiny. The fault `machine_stalls` reproduced the failure of [the run on 1,000 machines](many-machines.md): an estimate of 3.6 Mbps
and 7 shed subscriptions. The simulated runs have 16 hosts, 10 s of stalls of 25-160 ms, a relay hang, and seeds 1 to 3.

| Version | Two hosts lose 33%: shed, longest freeze | All lose 15%: longest freeze, wire ratio |
|---|---|---|
| Before | 0-7, 2.6 s | 3.2 s, 1.25-1.32 |
| Delay that a local stall explains is ignored; a decrease is reported after 800 ms | 0, 2.7 s | 7.0 s, 1.24-1.34 |
| Relayed copies beyond the remaining capacity are sent last | 0, 0.5 s | 1.8 s, 1.21-1.22 |
| They are also declined, and such leases refused (chosen) | 0, 0.5 s | 1.4 s, 1.18 |

The guess that only the estimate was wrong failed. The pacer makes up for 26 ms of a stall, so the rest is lost capacity, and the host's own
tracks waited behind relayed ones. A stall of about 110 ms can also make the director declare the host down, so votes against a host that reports
stalls wait 250 ms.

Twelve real hosts on three cores beside six busy loops, with the first fault, shed 11 subscriptions and froze for 2.2 s before. Afterwards they shed
none and froze for 0.7 s (one run each). Probes that follow each other at once restore a false decrease in 384 ms instead of 763 ms.

## Confirming a decrease

`lossy`, shortened to 6 s, on seeds 401-430. The rows also differ by unrelated changes to the planner and to loss recovery.

| Version | Missed frames | Freezes over 500 ms |
|---|---|---|
| The director acts on every decrease | 130 | 0 |
| It hears of a decrease after 800 ms | 210 | 3 |
| Meanwhile the host admits 75% instead of 90% | 129 | 1 |
| Also a reserve of 25% for 2 s, and siblings supply a declined child | 273 | 1 |
| Also, an unconfirmed decrease moves load but sheds none | 110 | 0 |
| The same without the reserve (chosen) | 160 | 1 |

The reserve starved a relayed track in the fourth row, and the last two rows differ by one seed. In that seed a publisher with many direct
children queues its own tracks for 340 ms.

## Estimates that did not recover

In campaign seed 23697, small forward clock steps of a host's only two peers added delay that decays by 1 ms a second. Each probe counted it as
its own queue. A probe now ignores delay that stood before it. Seeds 28818 and 9216 no longer failed when they were replayed, so their cause is unknown.
In seed 32663, loss that had already ended lowered the estimate; it must now last into the final 200 ms of the window.

## Probes at a low limit

In campaign seeds 102027, 104655, 105916, 106849 and 107404, an estimate stayed at 88-91% of a limit of 0.8 or 1.15 Mbps after the
fault had ended. The limit is restored when a probe measures 96% of it. The pacer withholds 1.5 packets a second, and up to 1.5 packets of
tokens are unspent when a probe ends. At 0.8 Mbps a probe has only 16 packets, so without any bottleneck it usually measured 92-96%.

A probe at the limit that met no queue is now credited with that deficit, up to an eighth of its rate. The credit only decides whether the
limit is restored; an estimate below the limit still comes from the measured rate. All five seeds pass. With limits of 0.4 to 1.2 Mbps and a
bottleneck at 60%, the estimate stays below 62% of the limit, and returns to the limit 0.3-1.3 s after the bottleneck ends (12 runs; 0.4-3.2 s
without the credit).

## Backlog of shed copies

In the worst seeds of `lossy`, the estimate was right after 200 ms, yet the slowed host's own video froze for 500 ms. Its own copies took
8 of 18 Mbps. The rest of its queue held older fragments of the relayed copies that it had just shed, and their retransmissions,
which are sent first. They now go last; their receivers get backfill from their backups.

| `lossy --duration 4s`, seeds 1-30 | Missed frames | Longest freeze |
|---|---:|---:|
| Before | 446 | 567 ms |
| The backlog of a shed copy goes last | 18 | 100 ms |

On seeds 601 and 602 at 12 s, `overload`, `heavy` and `stampede` miss the same number of frames, and `stalls` 49 instead of 45.
With 12 hosts, one of eight seeds of `lossy` still misses 63 frames.

## Paths that pause

A host sees its own stalls, but not those of a proxy or of Wi-Fi. Two consecutive pauses looked like one growing queue, and the estimate
fell to a quarter of the send rate. A bottleneck delivers continuously, so a gap between the reported departures now splits the episode. The rate
at which a backlog leaves is a lower bound of the capacity, and reverts a decrease without a probe.

| Case | 0.1.2 | 0.1.3 |
|---|---|---|
| Transport alone, 16 patterns of pauses of 10-370 ms, 10 seeds of 10 s each: decreases | 241 | 52 |
| The same: time with an estimate below the load, worst pattern | 56% | 6% |
| The scenario of `uplinks_that_catch_up_between_stalls_shed_nothing`, seeds 1-6: most shed; longest freeze | 38; 6.8 s | 0; 0.6 s |
| 8 real hosts whose proxy stops for 100-370 ms, over half of the time, 5 times 10 s: decreases; most shed; longest video gap | 27; 32; 3.0 s | 6; 0; 1.7 s |

With only the estimator changed, the simulated freeze was 1.3 s, and the director
still declared real hosts down during pauses. Its grace period for stalls now also follows a pause of the network; the simulated row also includes unrelated changes to repair.
A real drop to a third is detected as before, in 163-205 ms on 40 seeds.

Requiring 1 s of sent packets before measuring across pauses let a real bottleneck fill a router queue of 1 s, and the fixed drain time left 800 ms of
it standing. The time now counts departures, and the drain time grows with the queue. Such a queue still takes several seconds to empty.

## Probes beside cross traffic

A first-in, first-out queue gives a faster sender a larger share, so each probe after a decrease restored the estimate that had just failed.
The rows are seeds 0 to 29 of `paced_cross_traffic_meets_no_full_queue`.

| After a slight overload, a probe that meets a queue | Seeds within the test's limits | Longest queue |
|---|---:|---:|
| Needs a gain of an eighth | 10 | 100 ms |
| Needs a gain of a quarter | 20 | 100 ms |
| Raises nothing for 30 s (chosen) | 26; 28 on the final code | 81 ms |
