# The size and number of segments

## Problem

Without any fault, pictures froze for 2.2 s while a script gave each of 80 hosts its layout, one every 40 ms (the *rolling setup*). Each route starts a
segment with the whole tree and a key for each subscriber, 23 bytes a node. It went ahead of all media to every child, protected host and second-path receiver.
So a popular voice cost its publisher `changes × audience²` bytes: up to 8.3 of 11.4 Mbps. Pacing the routes showed a second case, the *rolling
teardown*, in which those hosts then unsubscribe in turn. Each unsubscription must change the key at once, so no pacing helps.

## Design

| Factor | Rule | Where |
|---|---|---|
| Rate | A stream's routes are spaced, so that their segments add at most 50% to each copy, and wait at most 300 ms | `RoutePacer` |
| Copies | A copy for a host with another reachable parent is redundant. Those share 3% of the uplink, also as answers to requests | `RedundancyBudget` |
| Size | A neighbor that has the previous segment gets an LZ4 delta. Keys are wrapped for groups of 8, so that a new key changes few bytes | `SegmentDelta`, `StreamKeys` |
| Order | Second audio paths, which also precede video, pause behind a video queue of 50 ms | `SecondPaths` |

A host that a budget skips loses nothing but time: a fragment or advertisement names the segment, and a host that supplies it or sees its parent
fail always answers. A delta only compresses a link's message. The receiver restores the signed bytes, which have every reader's key, so any member can
still repair any other without a director. An added reader also gets a new key, and so reads no earlier frame.

## Each change by itself

Simulator, seed 9101 and in parentheses 9102. "That" is the second row.

| Change | Rolling setup: freeze, ms | Missed frames | First picture p99, ms | Rolling teardown: freeze, ms | Missed frames |
|---|---|---|---|---|---|
| Before | 2,200 | 2,849 | 1,361 | 2,667 | 13,513 |
| Redundancy budget, and routes at 100% of the bitrate | 500 | 141 | 424 | 2,700 | 3,234 |
| That with a budget of 2% over 300 ms, instead of 3% over 1 s | 733 (467) | 105 (28) | 407 (380) | | |
| That with routes at 40% | 0 (0) | 0 | 298 (264) | | |
| That with second paths paused at 50 ms | 0 (0) | 0 | 273 (269) | | |
| All three rules, and groups of readers | | | 249 | 1,433 | 2,392 |
| **With deltas** | 0 | 0 | 240 | **0** | **0** |

Deltas also took the first picture p99 of `gallery` from 611 to 544 ms, below its gate. They undid the cost of pacing, which counts a delta's size: the median subscribe latency of
`real-show` was 114 ms before, 132 ms with paced whole segments, and is 114 ms. Routes at 25% gained nothing, and cost 9 ms there in the rolling teardown.
The audio p99.99 of `real-show` is the same with and without the pause of second paths: 66, 69 and 72 ms on three seeds.

A whole segment grew by 5 bytes for each reader, to 7.5 kB at 250 hosts.

## On fresh seeds

These runs also have the deferral of standing queues and the refusal of leases for lag.

| Case | Runs | Longest freeze, ms | Highest first picture p99, ms |
|---|---|---|---|
| Rolling setups of 40, 60, 80 and 100 hosts | 18 | 0 | 265 |
| Rolling setup and teardown of 80 hosts | 3 | 0 | 256 |
| `version-skew` | 20 | 0 | |
| `gallery`, with its hang | 20 | 0 in 16 runs; 167, 267, 300 and 433 | 592 |
| `regional-outage` | 5 | 133, 167, 467, 467 and 500 | 296 |
| Rolling setup of 40 hosts on processes, alternating with the old build | 2 | 0 and 0; before, 567 and 467 | 206; before, 429 |

Two more pairs on processes ran on an overloaded machine, and froze with both builds. The freezes of `gallery` are 1 to 6 missed frames, over 9 s after its hang.
Four runs of `regional-outage` freeze 2 s after the hosts' return. Neither was traced.

One track of 6 Mbps to 249 hosts misses 410 and 685 frames, instead of 22,395 and 18,240, but still freezes for 6 and 4 s. Its deepest hosts lose keyframes without a fault:
those take 6.1 hops on average, and wait 178 ms in queues. Sending no segment with requests for holes or lag gave 345, 314 and 216 missed frames against 358, 533 and 157, and was not kept.

## Not built

| Option | Reason |
|---|---|
| Redundant copies in the best-effort class | They would still fill the queue that suppresses pushed repairs, and be late exactly when a keyframe burst precedes a failure |
| No redundant copies, only requests | A second path is often over 15 ms ahead of the tree, so its receivers would all ask |
| Each child gets only the keys of its subtree | A supplier outside the planned path could then not give an orphan its key |
| A hash ratchet for added readers | It does not help a removal, and groups cover both |
| Coalescing unsubscriptions | The removed host would read frames after its publisher has applied the change |

**Wrong guess:** I first let every segment delay the next route. A series of key changes could then postpone it without end.
The first design also dropped a delta whose predecessor was missing. On paper, a host with a round trip above the segments' interval then never catches up, so deltas now wait for it.

## Edit pages

Four campaign schedules froze when directors returned to hundreds of waiting gain edits, or a host rejoined a track with 2,400, on uplinks of 1.4 Mbps.
I expected that a budget would help here too. Missed frames in 20 runs of those schedules:

| Option | Missed frames |
|---|---|
| Unchanged | 215 |
| The pages that a backfill repeats count as redundant | 211 |
| No further pages behind 60 ms of best-effort traffic, so that few are queued twice | 213 |
| That, and only an answer's first page precedes media beyond the budget | 190 |
| All those, and the same for forwarded pages | 259 |

These pages are not redundant: a track's frames wait for them, so a budget only moves the freeze to that track. None was kept. Only their size helps. Each change is now the difference
from the previous one of its kind, which takes a gain edit from 27 to 9 bytes. Failed runs of 40, on three of those schedules and both `long-edit-list-*`: 23 at first, 20 with the
changes above, and 3 with this one and the deferral of standing queues. The limit stays the log's size over the spare uplink.

## The wire bytes of `real-show`

The goal of 1.25 bytes for each payload byte at the same audio tail is missed. Seeds 9101 and 9102:

| Second audio paths | Wire bytes | Audio p99.99, ms |
|---|---|---|
| **For all subscribers** (1.400 and 1.378 before relaying performers were released) | 1.365, 1.365 | 68, 69 |
| Not for the publisher's children | 1.226, 1.237 | 122, 139 |
| None | 1.208, 1.208 | 143, 139 |

Most listeners are children of the publisher, and their second path is what hides a burst of losses. A copy of 160 bytes of audio takes about 250, and its payload alone is 0.10 of the 0.157.
Parity or a copy in the next datagram would save bytes, but arrives one or more frames later, and shares the link's loss burst. Neither was built.
