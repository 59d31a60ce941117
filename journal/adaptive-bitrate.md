# Congestion without a director: a lower bitrate, a pause, an early keyframe

## Problem

`real-show-wifi` froze pictures for 1.0 to 1.7 s with limits set by hand. We expected lost repairs. The traces showed publishers of 5 to 8 Mbps that
shed their own copies for about 1 s, while the reported estimate was unchanged. Their orphans asked for leases and keyframes, each of which lengthened the same queue.
A publisher's renditions need up to 6.2 Mbps, so a halved uplink could only choose which picture to freeze.

## Options

| Option | Result |
|---|---|
| Move subscribers to a lower rendition at the publisher | Not built. It needs routes that no planner has checked, and a keyframe at the worst time |
| Skip pictures at the stage | Not built. It needs no keyframe, but viewers see the same stutter |
| **Lower the bitrate of the running encoder** | Chosen. The rate control is our own token bucket, so no keyframe or route changes |

## Results

Simulated means. `wifi` is `real-show-wifi` with 16 hosts, 20 s and `--uplink-reserve 7Mbps`, seeds 1 to 8. `small` is `real-show-small`, seeds 1 to 10.
Both predate the single estimator and the planner's measured rates.

| Variant | Missed frames | Decodable freeze: mean (worst), ms | Full quality |
|---|---|---|---|
| `wifi`, before | 287 | 1,358 (1,900) | 0.873 |
| A keyframe request as soon as frames arrive behind a lost one | 235 | 904 (1,400) | 0.878 |
| Also the adaptive bitrate, and own copies before relay work | 85 | 671 (967) | 0.883 |
| `small`, before | 187 | 1,353 (2,500) | 0.747 |
| All, but the bitrate follows admission only | 25 | 497 (1,233) | 0.729 |
| All: it also follows the send queue | 15 | 407 (567) | 0.729 |

With all directors down and an uplink at a quarter, the freeze fell from 5.8 s to 0.6 s (6 seeds).

A subscriber used to request a keyframe when it delivered the first frame after a gap. That frame waits for the gap until it is 370 ms old, which added 300 ms to each outage.
One lost frame still freezes a picture for 430 ms, or 530 ms between continents: the deadline, then the request's path.

## After plans without a reserve

The planner then let small publishers spend their reserve on their own renditions. `small` rose to 703 ms at a full quality of 0.79: a publisher refused the children that
a slowed relay had declined, until they were starved. It now lowers its bitrate for them at once.

| `small` | Missed frames | Decodable freeze: mean (worst), ms |
|---|---|---|
| Seeds 1 to 20, before / after | 43 / 23 | 703 (1,500) / 582 (1,233) |
| Seeds 21 to 40, before / after | 56 / 43 | 1,093 (4,433) / 863 (2,867) |

The full `real-show-wifi` on default options then froze for 567 to 1,367 ms on seeds 1 to 4, so it still misses its gate on two.

## Downlinks

A host pauses at its parents the video that exceeds its downlink estimate. Without directors, the audio freeze behind a 2 Mbps downlink fell from 3.7 s, the whole fault, to 1.6 s.
The rest is detection and the router's queue. `slow-downlinks` missed 121 frames on 12 seeds, against 149 stored.

## What failed

| Variant | Result |
|---|---|
| Request the keyframe when the missing frame is 280 ms old | `small`: 527 ms instead of 407 |
| An orphan probes 8 alternatives, and prefers those heard since the outage | 100 hosts, of which 25 hang: 800 and 867 ms instead of 400 and 600 |
| It asks the publisher right after its backup | The same: 533 and 833 ms |
| Speculative copies also on links that look congested | `jitter`: 54 missed frames instead of 69, no shorter decodable freeze, 3% more bytes |
