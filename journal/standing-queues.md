# Repairs and standing queues on a full uplink

Simulator figures. A freeze is `max_decodable_freeze_ms`.

## Problem

Two loops kept an uplink full after the burst that had filled it.

1. **Leases for lag.** A take in `gallery` delays many frames at once. Their receivers ask for second copies, which only publishers refused.
   Relays filled their uplinks with them, up to 83 Mbps in all, and caused more lag.
2. **A standing queue.** On a full uplink of 0.8 to 1.4 Mbps, a burst leaves 235 to 420 ms of queue, and nothing drains it. The oldest frame leaves
   first, so each reaches the child in time, and its descendants too late. This caused 19 of 36 failed campaign schedules.

*Hard* below is those 19 schedules with other seeds. `overload` is the population, which has long queues after keyframes and misses no frame.

## Leases for lag

| Who refuses a video lease for lag | `gallery`, seeds 9101 to 9104, ms |
|---|---|
| A publisher that had a queue of 100 ms in the last 250 ms (before) | 433, 467, 2,533, 1,967 |
| Any such host | 433, 433, 400, 1,000 |
| Any host that had 50 ms in that time | 0, 0, 100, 433 |
| Any such host, and any with 50 ms now (chosen) | 67, 0, 0, 0 |
| Nobody new; such leases are best-effort | 433, 0, 467, 0 |

On seeds 9105 to 9108, the chosen rule with the next one gives 500, 0, 0 and 467 ms; 9105 and 9106 had 3,767 and 933 ms.
Alone it does nothing for *hard*: 7 instead of 8 of 57 runs fail. One of 10 seeds of `overload` loses one frame.

**No gain:** ending the supplier's copy at once when it refuses a renewal, instead of at the lease's expiry.

## The standing queue

The remedy is to let newer frames pass the queued ones, most of which then expire. [It had been removed](best-effort.md), because it also discards
frames that would have been in time. No threshold avoids both:

| Defer after | *Hard*: failures of 95; mean freeze, ms | `overload`, 12 seeds: missed frames; mean freeze, ms |
|---|---|---|
| Never, without the rule above | 17; 2,002 | |
| 300 ms above 210 ms | 1; 767 | 31; 1,543 (10 other seeds) |
| 300 ms above 240 ms | 5; 914 | 11; 542 |
| 300 ms above 260 ms | 3; 965 | 4; 333 |
| 300 ms above 210 ms, and a descendant has skipped a frame | 1; 854 | 0.3; 142 |
| The same above 150 ms (chosen) | 1; 841 | 0.3; 142 |

A sender cannot know how long the remaining hops take, but its descendants know the result. So a host that skips a frame sends a *skip report*
up its tree, and only that triggers the deferral. It costs one small message for each hop, at most every 100 ms for a stream that loses frames.

**No gain:** durations of 500 to 900 ms (2 to 5 failures of 76, against none), and, again, a headroom for signaling in the admission of leases.
