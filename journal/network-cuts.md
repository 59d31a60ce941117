# The plan after a cut between networks

Simulator figures. [Bridges](bridges.md) tried to hide such a cut at the hosts, and were removed. This entry shortens the plan's path instead.

## Where the time went

In `peering-failure`, 144 links fail at once. Audio froze for 1.3 to 1.7 s (gate: 1 s), and pictures for 1.6 to 2.1 s (gate: 1.5 s). Seed 1:

| Time after the cut | Event |
|---|---|
| 91 ms | The first report reaches the leader |
| 378 ms | Both ends of all 144 links have reported. On seeds 2 to 4 one end has after about 360 ms, but the other needs up to 830 ms |
| 399 ms | A planner run sees none of it, because the leader hides each outage for 1 s. It requests another run 1 s later |
| 1,399 ms | That run moves the edges |
| 1,420 ms | Audio is captured that arrives. A new route has no backfill, so the freeze is the plan's time |
| 130 to 730 ms later (seeds 1 and 2) | The requested keyframes are decodable |

**Two wrong guesses:** that the 700 ms timeout of idle links was in the way, and that the transition took long. The hosts' probes find nearly every link earlier.
The leader's wait was 1.02 of the 1.42 s.

## The rule

Outages are hidden because their cause may be a failed host, whose verdict comes sooner. But two hosts that each report the other's loss are both running.
That starts a *cut* at both. After 200 ms the planner sees every outage between hosts of a cut, and runs at once. This replaces the rule for two hosts that have
lost only each other, which had started no run.

| Variant, seeds 1 to 5 | Audio freeze, ms | Decodable freeze, ms |
|---|---|---|
| Before | 1,260 to 1,660 | 1,600 to 2,133 |
| Each link alone, 200 ms after both ends report it | 480 to 1,080 | 1,267 to 1,633 |
| Such links appear with their host's first (seeds 1 to 4) | 400 to 900 | 1,000 to 1,267 |
| The same after 350 ms, for a more complete view | 500 to 840 | 967 to 1,400 |
| Also links that one end reports, if either end is in a cut | 340 to 440 | 600 to 1,033 |
| The same only if both ends are (chosen) | 400 to 500 | 700 to 1,233 |

In the second to fourth rows, the planner still takes failed links for working ones until their second end reports. The fifth would also show the planner a host that fails
during a cut, before its verdict; that objection is reasoning, not a measurement.

**What failed:** when all links of 12 hosts stopped for 600 ms, as behind a stalled network emulator, the chosen variant reported a mean of 4 subscriptions as shed, with no gain.
So a host that has lost more than half of its peers is in no cut. The liveness votes decide about it, as before.

## Results

On 20 new seeds of `peering-failure`, 1001 to 1020, audio freezes for 440 to 540 ms and pictures for 700 to 1,200 ms. Nothing is shed. Seed 1015 misses another gate:
a broadcast keeps 98.9% of its rate instead of 99%. The goals of no missed audio and 300 ms are not met. They need a path that exists before the plan.
With relay nodes, seeds 1001 to 1005 meet all gates. On real processes, only the first row below was run, alternately on 3 seeds: audio froze for 1,460 to 1,900 ms before, and for 400 to 480 ms after.

| Means of 20 seeds, before and after | Missed frames | Longest freeze, ms | Wire bytes per payload byte |
|---|---|---|---|
| 4 and 4 of 12 hosts lose each other for 4 s | 292; 101 | 1,672; 691 | 1.28; 1.30 |
| 2 and 2 of 6 hosts | 94; 35 | 1,037; 366 | 1.22; 1.22 |
| 4 and 4 of 12, five times for 400 ms | 110; 48 | 427; 328 | 1.25; **1.32** |
| 5 and 7 of 12 for 600 ms | 723; 723 | 744; 744 | 1.24; 1.24 |
| All links for 600 ms | 1,815; 1,815 | 805; 800 | 1.28; 1.28 |

The third row is the cost: a brief cut now moves edges, some of them to relays. A stalled machine does not count its own stall as silence, so it starts no cut. Before the last condition,
the populations `machine-stalls`, `uplink-stalls` and `jitter` gave the same figures as without the rule on 10 seeds. Of 800 new campaign schedules, the same 2 fail before and after.

With the third variant, a cut took 21 to 26 plans in its first second, as the reports arrived. The session's limit of 20 runs a second, with a burst of 60, bounds that.

## Uneven cuts

In these cases of 20 hosts, no encoder answers keyframe requests, and keyframes are 2 s apart. So the decodable freeze is the outage plus up to 2 s.
*Relays* cuts 6 hosts from the other 14, beside two idle relay nodes. *Bridges* cuts them from 10, and 4 performers reach all.

The six hosts had lost most of their peers, so the leader waited 700 ms. But their peers had not, which a stall of all links cannot explain.
A link now takes the shorter wait of its two ends.

| Seeds 9101 to 9103 | Missed frames, before and after | Decodable freeze, ms, before | After |
|---|---|---|---|
| Relays | 6,110; 2,804 | 2,800 to 2,867 | 2,233 to 2,400 |
| Bridges | 1,367; 942 | 2,533 to 3,367 | 2,500 to 3,133 |

In one of ten seeds of *relays*, a host's report came 7 ms after the votes against it, and it was down for 425 ms. A vote now waits 300 ms if its
voter has just lost another peer that also reports the loss. That seed went from 2,567 to 2,433 ms, and the others are unchanged.

**What stands in the way of 1.5 s:** one lost frame costs up to 2 s here. The reports are complete after 300 ms, the plan follows at about 350 ms, and the frames that were
in flight at the cut have expired by then. Only a standing copy on both sides would lose none; see [bridges](bridges.md).
The same holds if 24 of 40 hosts are cut off: about 24 frames are lost in all, and pictures freeze for 1 to 2 s.

**What failed:** in that case an orphan asks unreachable members in turn, for 80 ms each. Preferring members that it has heard since the outage raised the missed frames
from 24 to 69 (five seeds), and to 51 if it also probes all members at once.
