# Planner: transitions between routes

## Problem

Publishers switch routes at different times, so an uplink must fit the greater of each stream's old and new route until the
old one retires, at least 400 ms later. A subscription that waits for a retirement misses the 250 ms goal for subscribe
latency. The planner keeps no state between runs, so it cannot remember for whom it released capacity.

## Decision

The draft keeps two load tables. The *transitional* table takes the maximum over each stream's unretired routes; the *settled*
table counts only the new trees. An edge enters a route if it fits both. If it fits only the settled table, the subscriber
becomes a staged node: it holds its capacity but stays out of the route. Every run derives the same staged nodes again, which
replaces the missing state, and the two tables distinguish `staged` from `shed`.

Two relaxations were chosen by reasoning, without measuring the strict alternatives:

- A stream with two unretired routes may gain leaves. The extended route contains every edge of the one it replaces, so no
  load goes uncounted. Otherwise two subscriptions to one track within a retirement period would always stage the second.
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
