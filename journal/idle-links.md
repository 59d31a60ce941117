# The cost of 250 hosts

## Bytes

Each link sent a heartbeat of 65 bytes every 250 ms. In a simulation of 250 hosts with one audio subscription, they were all of a host's 516 kbps.

| Option | Consequence |
|---|---|
| Close the links that no plan uses | Not built. A new subscription or a repair would wait for NAT traversal and a handshake, and the planner and the liveness votes would lack those links' measurements |
| Slow the heartbeats of links without messages (chosen) | 86 kbps. A message still passes at once, and restores the usual timeouts |

The interval is 250 ms for each 32 peers, so the total rate is bounded, and each packet states it. Alone, that would delay a failed host's verdict by up to 1.5 s.
So the heartbeats are staggered by peer: the first few peers time out as early as before and tell the others, which probe. All peers then report an idle host
within the 760 ms that slow links took (`crates/host-core/tests/host/idle_links.rs`). A cut of one idle link is noticed after up to 2.2 s instead of 0.7 s.

The first version applied from 64 peers on. With 100 hosts on 4 Mbps uplinks, seeds 1 to 3:

| Fault | Missed frames before | With idle links | Protection restore before, ms | With idle links |
|---|---|---|---|---|
| The busiest relay hangs | 0, 0, 0 | 0, 0, 0 | 342, 254, 270 | 299, 265, 273 |
| The same without directors | 0, 0, 114 | 0, 0, 298 | | |
| A quarter of the hosts hang | 53, 0, 15 | 638, 1, 41 | 997, 732, 719 | 1,032, 989, 385 |

The baseline also lacked end-to-end encryption, so the cause is not isolated. The probable one is that an idle link to a failed host counts as working for longer, and
that a host announces only four such failures a second. The rule now starts at 128 peers, where heartbeats take 266 kbps. Large failures of larger sessions were not measured.

## Time from a change to its routes

With 250 control hosts, an unoptimized build and a loaded machine, the median was 1.6 to 2.3 s, and the leader used 0.4 cores. The guess was the planner. A profile showed instead that the
one thread of the control hosts was saturated: each of them applies every change. Much of that was in building sets, and the daemon built four for each track to find the hosts that a change concerns.
It now compares the subscribers in place, and the lab gives a thread at most 30,000 pairs of hosts. With both, and with planning before the commit, one run on four cores had a median of 883 ms (before: 3,369 ms) and a p99 of 1,597 ms.
The gains were not separated, and no optimized build was measured. On the leader, planning took 5% of all samples, and counting votes 3%.
