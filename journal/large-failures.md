# Large failures and long paths

Simulator figures, with uplink limits set by hand.

## The plan after many hosts fail

Two rules of [host liveness](host-liveness.md) delayed it.

**The dead kept voting.** A report counted for 5 s, so 24 cut-off hosts outvoted 16 survivors. A host that loses a link reports that within 40 ms.
So a report is now outdated once the other end of one of its links has reported the loss for 300 ms, and the host has sent nothing since. Such a host
abstains; it is not declared down for that. A shorter report timeout was rejected by reasoning: it would need more frequent reports from 4,000 hosts.

**The first verdict damped the others.** With 25 of 100 hosts hung, two were down after 220 ms. That started the damping against cascades, so the other
23 needed outages of 300 ms. A verdict cannot have caused a failure whose first outage precedes it, so such a host is no longer damped.

| Time until the plan has dropped all failed hosts | Before | After |
|---|---|---|
| 24 of 40 hosts are cut off, seed 3 | 4.7 s (0.2.2) | 412 ms; 1 missed frame among the survivors |
| The 25 largest of 100 uplinks hang, seed 1 | 593 ms | 300 ms |

A single survivor still waits 5 s, because it cannot tell the others' failure from its own. It has nothing to receive.

**A wrong guess:** that the earlier plan would end the freezes of `regional-outage`. They stayed at 0.9 to 1.1 s. The worst are at publishers whose own
renditions fill 85% of an 8 Mbps limit, and whose first children all hang. Backfill and requested keyframes then overload that uplink.

## A returning host on long paths

In 2 of 4 seeds of `real-show-global`, subscriptions were reported as shed with the cause `no_link`. The returning host was planned after 400 ms, before
its links with a round trip of 260 ms had opened. The timeout is now four times the session's longest round trip, from 400 to 1,100 ms.
A host whose links all open is planned at once, as before.

## Time for a retransmission

The cost of a tree was its latency alone, so a direct hop of 130 ms beat two hops of 70 ms, although a retransmission on it is late.
Each subscriber now also costs what its path's delay, longest keyframe burst and longest round trip exceed 300 ms by. It is a cost and no limit, so it sheds nothing.

| Mean missed frames; decodable freeze | Without | Round trip only, above 280 ms | Without | With the burst (chosen) |
|---|---|---|---|---|
| `deep-tree-leaves-no-retransmission-time`, 6 seeds | 71; 9.0 s | 69; 8.9 s | 104; 7.6 s | 54; 5.0 s |
| Population `global-paths`, 10 and 30 seeds | 1; 263 ms | 0; 70 ms | 1; 599 ms | 1; 611 ms |
| One 6 Mbps track to 250 hosts, 1 seed | | | 604; 6.0 s | 403; 4.0 s |

The two pairs of columns are from different commits. Without the burst, a threshold of 230 ms gave 45 missed frames in the first row, and in
`global-paths` 2 ms on 10 seeds but 824 against 378 ms on 30 others. The plans of the real show between metropolitan areas do not change.

The first and last rows still freeze for seconds. Their sources ignore keyframe requests, so one missed frame costs up to 2 s. With 250 hosts, a keyframe waits
220 ms for the publisher's three children, and hosts below them request repairs from that same uplink.
