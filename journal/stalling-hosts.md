# Hosts that stall

## Problem

With 10 of 40 hosts stalled for half of the time, in stalls of 25 to 160 ms, pictures froze for 5 to 9 s. One stall fits the deadline.
A trace of one run classified each of 630 missed video frames by the first host that lacked it:

| That host's parent | Frames missed there first |
|---|---|
| A relay that stalls | 418 |
| A publisher that stalls | 54 |
| A healthy relay, below a host that stalls | 61 |

The plan did not change in 3 s of stalls, because nothing reported them. It kept chains of two and three stalling hosts, and 17 Mbps on uplinks that could
send 16. The hosts declined those copies, and the children searched for leases, often at other stalling hosts.

## Options

Seeds 1 and 2 of that scenario. *Frozen* sums the decodable freezes of all subscriptions in a run.

| What the director is told | Missed frames | Frozen, s |
|---|---|---|
| Nothing | 522 | 137 |
| An unconfirmed uplink, lower by twice the lost share | 252 | 85 |
| The lost share, which raises the price of the uplink | 210 | 64 |
| The lost share, which adds to the latency through a relay | 194 | 65 |
| **Both prices** | 153 | 51 |
| Both, and a price for being a backup | 140 | 50 |
| All three, and the unconfirmed uplink | 144 | 56 |

The unconfirmed uplink was the first guess, since it moves load and sheds none. But it leaves the host as much relaying as fits, and the leader ignores
all unconfirmed uplinks once one of them would shed. A price cannot shed. The latency also enters the cost of a backup, so that needs no price of its own.

The report is a flag. With the share itself, a session in which every host stalls moved routes after each random difference between them.
A threshold of 5% of 2 s missed 200 frames, and one of 10% 252 (3 seeds). A latency of 150 or 400 ms made no difference.

A stalling publisher's own renditions can exceed what its stalls leave. With 20 hosts of the real show that all stall for 30% of the time, on 4 seeds:

| The stage's bitrates leave free | Frozen, s | Full quality |
|---|---|---|
| Nothing | 195 | 79% |
| The lost share | 166 | 73% |
| **1.5 times that**, with a higher price of the uplink | 141 | 74% |
| Twice that | 113 | 43% |

## Each change by itself

Fresh seeds 11 to 14. Each row adds to the one above.

| | 10 of 40 hosts stall 50%: longest freeze, s | Missed; frozen, s | 3 of 20 hosts with slots stall 60%: longest freeze, s | Missed; frozen, s | Full quality |
|---|---|---|---|---|---|
| Before | 5.7 to 9.2 | 860; 221 | 1.4 to 4.2 | 338; 48 | 96% |
| The prices | 2.0 to 3.7 | 283; 90 | 1.2 to 4.6 | 201; 29 | 97% |
| A verdict on a stalling host needs an outage of 300 ms | 2.3 to 3.7 | 284; 84 | 1.2 to 2.3 | 198; 26 | 96% |
| Lower bitrates, and [repaired holes](jitter-and-repair.md) | 2.3 to 3.1 | 266; 82 | 1.3 to 1.6 | 108; 17 | 90% |

In the first case, wire bytes for each payload byte fell from 1.24 to 1.17. The third row's gain in freezes is within the noise. It stays because each verdict and its
reversal replaced about 50 routes in a trace.

With all of them, `stalls` froze for 0.04 to 2.0 s instead of 2.0 to 5.9 s on seeds 9101 to 9105, and missed 8 frames instead of 118.

## What remains

- The first case has no stage, and its encoders ignore requests, so each missed frame costs up to 2 s, and two in consecutive groups of pictures count as one freeze.
- In a trace with the prices, 142 of 146 missed frames had a publisher or subscriber that stalls. Many fall into the first second, before the report and the plan.
  A stalling publisher and a stalling subscriber can lose 320 ms between them, so no route saves every frame.
- If every host stalls, no route is better. Pictures then freeze for 1.5 to 3.6 s at 30%, against 3.6 to 4.9 s.
- A host does not see a stall of its uplink alone, as on Wi-Fi, so it does not report one.
