# A best-effort class, and what each repair mechanism is worth

## Problem

Extra traffic was kept from planned traffic by queue thresholds, one for each mechanism. `MessageClass::BestEffort` does that in the scheduler.
We then switched off one mechanism at a time, to see which are still needed.

## Method

`overload-without-directors` misses no frame with or without offload, so it cannot judge these mechanisms. *Tight* is the 42 stored campaign schedules
with slow or full uplinks, with 4 seeds each: 5 of 168 runs fail, and the mean freeze is 174 ms. *Stalls* is 16 hosts whose uplinks stall 10% of the time.
Populations have 16 seeds. Figures are means; small differences are noise.

| Without | Result | Decision |
|---|---|---|
| Deferring a video queue of 210 ms | Missed frames: `overload` 2 instead of 25, `weak-publishers` 1 instead of 9, stalls 489 instead of 477 with one more failed seed of 8. Tight 172 ms | Removed |
| Headroom for unplanned leases | No change in three populations. Tight 171 ms | Removed |
| The queue threshold for holes, which become best-effort | Tight 179 ms. Video p99: `loss-bursts` 226 instead of 235 ms, `lossy-paths` 205 instead of 200 | Replaced |
| Offload | Tight: 7 failed runs, 196 ms | Kept |
| A starved host's early retry | Tight: 7 failed runs, 207 ms | Kept |
| Bypass | Tight 180 ms; two tests of a failed link beside a weak publisher fail | Kept |
| The standing request to the backup | Tight: decodable freeze 314 instead of 285 ms | Kept |
| The backfill limit | Tight 199 ms | Kept |
| The shorter backfill on a congested link | Stalls: 905 missed frames instead of 552 | Kept |
| The queue threshold for unrequested repairs | Stalls: 675 instead of 566. As best-effort: tight 210 ms | Kept |
| Refusing lag leases behind a long queue | No mean changes. The worst decodable freeze of `overload` doubles; see `slow-uplink-repair.md` | Kept |
| Deferring the backlog of a shed copy | `lossy-paths`: freeze 40 instead of 6 ms | Kept |
| The reserve for stalls | `machine-stalls`: 107 missed frames instead of 35, and P3 fails twice | Kept |
| Parity's own priority and threshold, as best-effort | `weak-publishers`: delivery gap 293 instead of 273 ms | Kept |
| Planned priority of lag leases, as best-effort | Tight 206 ms; `jitter` 90 missed frames instead of 69 | Kept |

Parity, repetition, pushed repairs, early backfill and the ranking of copies were only switched off under the tests of `host-core`, where each has a test that then fails.

We expected most thresholds to go. But the class protects only this host's send queue, and most of them protect a router's queue, or make a repair arrive in time.

## The failed runs of tight

In three of the five (710242, 732034, 711678) a link from the publisher is cut, and the subscriber asks no other host, as in a route of two. In 730557 that link drops
media, and the subscriber asks only the publisher. In 710823 no route included the subscriber before the directors failed.
