# Repair on a slow, full uplink

## Problem

About 4 in 10,000 campaign seeds failed, most with a freeze of 550 to 700 ms long after the last fault. Each trace showed a publisher of
0.8 to 1.2 Mbps whose frames waited 300 ms in its own queue. One video copy is up to 40% of such an uplink, and a full plan leaves nothing
to drain a queue. Limits that were negligible at 25 Mbps built it:

| Seeds | Source of the queue or freeze | Change |
|---|---|---|
| 304548, 402514 | One loss burst allowed 32 KiB of speculative copies, up to 320 ms of the uplink | At most 30 ms of the uplink |
| 105283, 41381 | Each backfill delayed the planned copies, whose receivers then asked for backfills. Those of old routes passed no admission | A backfill fills the queue to at most 120 ms |
| 58754 | Each new route ended the leases, which cost another backfill | Leases continue on the new route |
| 403965 | A second request made the publisher bypass a working child, although the requester was only late | The requester says whether it is starved |
| | Each new lease restarted the bypass, and starved a working child for 2.6 s | The publisher times it: 1.2 s in every 2 s |
| | An orphan avoided a starved backup for 700 ms, so each level of a subtree resumed that much later | It keeps the backup requested |
| 441022 | An unprotected orphan did not fit where its failed parent's copy had, by 1 kbps | A starved holder needs no headroom |

## Method

A rate of 1 in 10,000 cannot compare two variants, and any change reshuffles which seeds fail. We therefore narrowed the campaign's
generator, in a patch that is not committed, to demand ratios of 0.67 to 1.2 and mostly uneven uplinks, and counted shorter freezes too.
The rows without a seed above come from these runs. Their failed schedules are in `crates/lab/src/campaign/*-schedules`.

No network fault and 0.3% loss, 3,000 seeds:

| Variant | Missed frames | Seeds with a freeze over 300 ms | Over 500 ms |
|---|---|---|---|
| Before | 2,577 | 63 | 26 |
| The first four changes, and a headroom for signaling | 297 | 4 | 1 |
| Without the limit on speculative copies | 1,478 | 36 | 10 |
| Without the limit on backfills | 397 | 6 | 2 |
| Without continued leases | 249 | 3 | 1 |
| Without the headroom | 304 | 4 | 1 |

One `drop_media` fault of 2.7 s, in 60% of the seeds without directors, about 1,975 seeds:

| Variant | Missed frames | Seeds with a freeze over 500 ms | Over 2 s |
|---|---|---|---|
| All changes, and the headroom | 3,765 | 48 | 1 |
| Without [black hole detection](black-holes.md) | 7,882 | 134 | 11 |
| Without the standing request to the backup | 5,713 | 147 | 1 |
| Without continued leases | 3,837 | 50 | 1 |
| Without the headroom (chosen) | 3,482 | 43 | 1 |

Continued leases gain nothing measurable here. They stay because they save a round trip at each new route: in their test, the first frame takes under
30 ms instead of 61 ms.

The unchanged campaign, on new seeds each time:

| Code | Seeds | Failures |
|---|---|---|
| While these changes were made, four builds | 68,694 | 5: 441022, 448982, 454664 (pacer), 433451 and 462648 (planner) |
| Commit `68373ab` | 20,000 from 800001 | 0 |

## What failed

- **A headroom for signaling.** Hosts admit leases up to 97% of the uplink, while signaling takes 12% of the slowest. Leaving that free
  looked right and prevented nothing.
- **The backfill limit on all uplinks.** At 25 Mbps it cut backfills behind keyframes, and the longest gap of `heavy` rose from 253 to 278 ms (mean of
  seeds 11 and 12). It now applies below seven copies' worth of uplink.
- **Lower thresholds.** Deferring a queue of 140 ms after 200 ms, with backfills up to 60 or 90 ms, missed 6,714 frames instead of 5,221 in 2,000
  seeds with `drop_media`. Freezes over 1 s fell only from 20 to 18.

## What remains

An overloaded plan can leave a running subscription `unprotected` without any failure. If its parent then fails during a director outage, and no
uplink has room, it freezes until the outage ends. P3 excludes such subscriptions, but the checker does not, so the seed fails. That happened in 3 of
2,477 narrowed seeds with one failure of 2.7 s. [offload.md](offload.md) has the remedy.

At a demand of 0.67, new load on a full host can shed a running video subscription until a route retires, about 600 ms later. Seed 462648
did that on commit `e5ea6a0`. It passes on later commits without a change aimed at it, so the cause probably remains.

## A publisher that repairs its own lag

In seed 907906, a publisher on 0.8 Mbps had a queue of 250 ms. Its descendants saw lag and asked it for leases, which kept the
queue long. A publisher whose queue is 100 ms or more now refuses a video lease for lag, unless the holder is starved.

| | Before | After |
|---|---|---|
| Seed 907906: missed frames; longest freeze | 97; 2,300 ms | 1; 50 ms |
| 10,000 seeds from 910001: schedules with a freeze over 250 ms; over 1 s | 62; 4 | 61; 4 |
| `overload`, seeds 901 to 920: median and worst freeze | 183; 267 ms | 167; 767 ms |

So the case is rare, and one seed of `overload` is worse. The summary figures of `relay-failure`, `steady` and `lossy` are identical.

The queue dips between keyframes, so with other timing the same seed still froze for 1.1 s. The rule now looks back 250 ms. With 16 values of `jitter`,
the seed misses no frame instead of 159.
