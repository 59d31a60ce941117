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
