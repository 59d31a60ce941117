# Repair when every member of a route is full

## Problem

Four schedules froze a subscription for 2.25 to 2.8 s after one failure, with all directors down and a demand over 0.8. Only a member
of its route may supply an orphan, and each was full. Other hosts had room, often the copy that they no longer sent to the failed host.

| Option | Consequence |
|---|---|
| Shed a running subscription that loses its backup | A certain freeze at each such scene change, to avoid a rare one |
| Reserve for each failed link too | Less capacity in every session, and no help for an `unprotected` subscription |
| Let a host outside the route relay | Breaks P8 |
| The full supplier moves another copy to a host with room (chosen) | One new signal. It needs spare capacity one move away |

## Results

The first population is 4,000 scenarios like those in `fixed-schedules`: a demand of 0.85 or 1.2, a change every 300 to 700 ms, all directors down,
and then one failed host or link for 2.7 s. The second is the 26 files of `fixed-schedules`, each with 16 values of `jitter` from 2 to 2.6 ms.
Their scripts are not committed. Each row includes the changes above it.

| Code | Missed frames | Freeze over 0.5 s | Over 1 s | Over 2 s | Failures in 416 stored schedules |
|---|---|---|---|---|---|
| 0.1.2 | 6,788 | 127 | 51 | 12 | 71 |
| Offload; a parent without a supplier declines its children without a backup; overload starts no subscription below an unprotected one | 5,072 | 65 | 24 | 2 | 19 |
| The video queue's delay counts the audio that will pass it | not run | | | | 7 |
| Slow uplinks are planned 25 kbps lower | 4,000 | 56 | 19 | 0 | 2 |
| An offload displaces no repair, and takes no capacity that its supplier has freed | 3,697 | 52 | 18 | 0 | 0 |

All four schedules passed from the second row on. The fourth row changes the plan of 732034, which then misses no frame after its failure.
Offload alone fixed three; 730557 needed two audio copies to move, which the first version never asked for beside a video copy.

The third and fourth rows came from stored schedules that passed only with their exact timing. On 0.1.2, 600154 failed with 6 of the 16 jitters, and 600205
with 4. In both, an uplink of 807 kbps never drained its queue, because its pacer sends only about 780 kbps.
That headroom now tapers off by 1.4 Mbps: at 1.45 Mbps it cost a fourth video copy, and seed 814575 shed a subscription at a demand of 0.67.

Counting audio raised the estimate of a full 25 Mbps uplink over the 180 ms from which its queue was deferred, although those frames would have arrived in time.
The threshold is now 210 ms. Seeds 601 to 618 of `overload` missed 432 frames on 0.1.2, 1,073 with the new estimate, and 25 with the new threshold too.

## Late starts in the built-in scenarios

| Case | Cause | Change |
|---|---|---|
| `heavy`, seed 610: a freeze of 500 ms | A scene change removed two relays of one tree, so an orphan had no edge. New subscriptions then took the capacity of its publisher's retirements | An interrupted subscription is placed first. It still waits for one retirement, 140 ms in that trace |
| `director-outage`, seeds 602, 919 and 920: 5 frames | Hosts take up to 800 ms to reconnect. A staged subscription then waited 400 ms for routes with a down host to retire | The drain time follows the backup's path. These seeds miss no frame |
