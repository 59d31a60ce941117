# Planner: transitions between routes

## Problem

Publishers switch routes at different times, so an uplink must fit the greater of each stream's old and new route until the
old one retires, at least 400 ms later. A subscription that waits for a retirement misses the 250 ms goal for subscribe
latency. The planner keeps no state between runs, so it cannot remember for whom it released capacity.

## Decision

The draft keeps two load tables. The *transitional* table takes the maximum over each stream's unretired routes; the *settled*
table counts only the new trees. An edge enters a route if it fits both. If it fits only the settled table, the subscriber
becomes a staged node: it holds its capacity but stays out of the route. The two tables distinguish `staged` from `shed`.

One relaxation was chosen by reasoning, without measuring the strict alternative:

- An orphan may take capacity that its new parent reserves as a backup. The alternative interrupts a running subscription
  with certainty, to protect another against a failure within the next retirement period.

## Results

`planner_figures`, 20 scene changes of 160 new subscriptions each, mean (maximum):

| Workload | Staged after the first delta | After the second | Running subscriptions interrupted |
|---|---|---|---|
| reference | 0 (0) | 0 (0) | 0 |
| global | 0.1 (1) | 0 (0) | 0 |
| heavy | 57 (63) | 0.2 (1) | 0 |
| demand ratio 0.85 | 63 (70) | 0.1 (1) | 0 |

In `heavy` the 80 new video copies equal two copies on every uplink, and there is no spare one beside the reserve. Only a copy
that replaces another of the same stream on the same uplink fits at once, so most need one retirement.

## Retirement with a slow publisher

The first design allowed two unretired routes a stream, and a stream with two could only gain leaves.
At first a route retired only after the adoption of the stream's newest route, and appends stopped once a removal was waiting.
Each unsubscription still issued a route, so a publisher that hears the director later than the next change never retired
one: former subscribers kept their capacity and kept receiving. The retirement now waits only for the first successor, because
each later route contains its edges.

`lab run version-skew`, 40 host processes, seed 1, one run each:

| Version | Missed frames | Longest freeze | Subscriptions reported as shed |
|---|---|---|---|
| Wait for the newest route | 13,341 | 14.2 s | 211 |
| Wait for the first successor | 101 | 0.77 s | 14 |
| Also append while a removal waits | 0 | 0 | 18 |

## Several unretired routes, and reservations

Simulated `heavy` still froze new subscriptions for 500 ms after a scene change: they were staged twice. There were two causes.

- The assumption that every run derives the same staged nodes was wrong. A later run packs the uplinks in another order. The plan now
  records the parent and backup of each staged subscription, and the next run restores them before it admits anything else.
- A leaf appended to a stream postponed that stream's retirement. The section above fixed this within the limit of two routes, but a
  removal still waited for two adoptions. Each route now retires by itself, which also removed the append-only state from the planner
  and its exceptions from the validator.

`heavy`, 30 hosts, 6 s, a change every second. The first two rows predate the fix above.

| Version | Subscribe latency p99, ms: seeds 3, 4, 5 | Missed frames |
|---|---|---|
| Two routes | 1,119, 1,142, 1,094 | 5, 2, 14 |
| Two routes and reservations (seed 3) | 1,524 | 76 |
| Several routes | 1,032, 1,110, 663 | 0, 3, 0 |
| Several routes and reservations | 766, 686, 684 | 0, 0, 0 |

Reservations alone made it worse, because a subscription then waits for the one retirement that keeps being postponed.

## Brief reports of shedding

`lossy` reported 11 subscriptions as shed without missing a frame, and `heavy` one audio subscription. A loss burst makes a host report a
link as unreachable for some tens of milliseconds, and a run for any other reason in that time saw a subscriber without a link. The
leader now hides outages shorter than 500 ms from the planner. Host liveness still sees them at once.

## Renditions

A publisher defers the route that takes a subscriber off a rendition until the other rendition's next keyframe. With encoders that ignore
requests, that held the capacity of staged subscriptions for up to 2.5 s, sometimes twice. `overload-renditions` (16 s, seeds 103 to 105)
froze for 2,967, 2,367 and 533 ms. Two changes, measured together, gave 900, 933 and 800 ms: a downgrade waits only 500 ms, and running
subscriptions are not upgraded while any is staged. The cost is that such an encoder's downgraded subscriber may have to wait for a keyframe.

Those freezes were running subscriptions that a new one interrupted at a full publisher. In plans alone (3 to 9 seeds, two scene changes each),
6.0 were interrupted. Leaving room for one low rendition on each uplink gave 1.7, and costs 3 points of payload. Trying a chain of moves
before a downgrade gave 0.1.

## Retirement time

A route retired 400 ms after the adoption of its successor, which was most of the 750 ms that a staged subscription took. But a host
stops counting a route as soon as the next one is announced to it, and that takes one frame interval and the route's longest path. The director now waits
that long. With the new trees, the subscribe latency p99 of `heavy` (seeds 412 and 419) fell from 746 and 779 ms to 438 and 475 ms.

The rest is a round trip to the old publisher, that path, and the 200 ms of any subscription. Only switching both publishers without
waiting would remove it, and that overloads an uplink whenever one of them hears the director late.

Publishers now retire at different times, so a degraded session has 10 to 20 planner runs after a scene change. A retirement for which
nothing waits is delayed by 200 ms, so that those of one change share a run.

## One retirement

In 0.1.1, some subscriptions of a `heavy` scene change waited for two retirements, for two reasons.

- Orphans are placed first and take every free copy. A full publisher then cannot move a child away for its own new subscriber.
- After a partial retirement, a subscriber that was still waiting for its backup took the capacity of a reservation.

The figures count plans alone, from a driver that was not committed. `heavy` has 720 scene changes on 120 seeds, which stage about 39,000 subscriptions.
The slow publishers adopt routes up to 5 s late, under the reference load with two changes a second, on 20 seeds.

| Change, each by itself | `heavy`: not served after one retirement | Slow publishers: staged for over 900 ms |
|---|---|---|
| None | 98 | 340 |
| Repeat a failed run with the failed tracks first | 30 | 340 |
| Only a newly lost backup displaces a reservation | 75 | |
| A staged subscription takes any parent that has room | 95 | 121 |
| All three | 12 | 121 |
| **Also place the publisher's other tracks first** | 8 | |

On 120 other seeds, all changes together took the count from 80 to 5. The repetitions raise the p99 CPU time of such a scene change from 6-8 to 7-9 ms.
They also halve the running subscriptions that `overload-renditions` interrupts, from 35 to 18 on 20 seeds.

What failed:

- Repetitions in `overload` cut interruptions from 17 to 6 on 20 seeds, but raised the p99 of a change from 21 to 36 ms.
- A deeper search within the repetition gained nothing.
- A price on an uplink's last free copy, and a margin against optional moves, each removed a quarter to two thirds of the remaining long waits for
  slow publishers. They cost 1 to 5 ms of modelled video p99, and did not reliably shorten the longest wait.

A subscription that needs its own publisher's uplink still waits for the slow publishers whose old routes fill it.

## Shedding before a host is declared down

`heavy` seed 606 reported one subscription as shed for 14 ms. Its publisher had hung 670 ms earlier. A child's report of that was older than 500 ms, while the other
peers' reports were still hidden, so a run for a manifest change saw a broken link. Outages of several links to one host are now hidden for 1 s.

## Results in the simulator

`lab run NAME --engine sim`, with the two sections above and the transport changes of the same period. These seeds were also used for diagnosis.

| Scenario | Seeds | 0.1.1 | After |
|---|---|---|---|
| `heavy`, subscribe latency p99 | 601-620 | 429 to 729 ms, six seeds above 515 | 415 to 515 ms, and 739 on seed 610 |
| `heavy`, subscriptions shed | 601-620 | 1 | 0 |
| Demand ratio 0.88, subscriptions shed | 601-604 | 0, 5, 4, 13 | 0 |
| `overload-renditions`, longest freeze | 601-604 | 833 ms | 200 ms |

In seed 610 a scene change follows the hang by 470 ms. One running orphan found no parent with room, was staged, and froze for 500 ms.
The 200 ms freeze is a queue at a publisher whose uplink is full.

## The rules in 0.3.0

- A subscription that fits only after a retirement is `staged`, and the plan holds capacity for its edges. Subscriptions that were running resume first, then the oldest.
- No route is issued only for latency while it has an unretired predecessor, or while a subscription is staged.
- The plan keeps the 15 oldest predecessors. If a publisher is further behind, only the hosts' own admission covers the others.
- A subscriber that loses its parent keeps running even without a backup, if necessary on reserved capacity.
- When a track's bitrate rises, its subscribers pass admission again, ahead of new subscriptions of the same priority.
