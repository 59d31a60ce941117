# A slow downlink silences its host while no director runs

**Found by:** A review of the transport (by a model), reproduced in the simulator. Behind a queue of 600 ms, the host got no frame until the fault ended.

**Cause:** Only the planner sheds for a downlink.

**Failed attempt (`e6cf42a`):** A host without a responsive director connection compares its routes with its downlink estimate. If they exceed it, the host keeps all
audio and the video that fits, and sends a pause request for the rest. It declines the children of those streams, and requests no repair for them.
The signal is new, and an older parent ignores it.

| Simulated outage, seeds 1 to 4: missed frames; longest freeze | Before | After |
|---|---|---|
| 8 hosts, one downlink of 8 Mbps for 6 s | 3,458 to 3,765; 6.0 s | 1,673 to 1,930; 8.8 s |
| The same with 15 Mbps and a queue of 25 ms | 560 to 759; 5.9 s | 746 to 834; 8.6 s |
| 4 hosts, all uplinks at a fifth, which can read as slow downlinks | 3,298 to 4,908; 7.8 s | 3,298 to 4,908; 8.1 s |

**Why it was undone:** An independent tester (a model) showed on real processes that it stops video that fits, after only a director's failure.

- A relay node's downlink is never planned, so its routes may exceed the estimate while their real bitrates fit. Two videos fell from 100% to 5% of their frames.
- After repeated dips, video stayed paused for up to 32 s, where it had returned in 0.3 s.
- A paused stream has no segments, so the pause lapsed every 3 s. The one video that fitted delivered 8 to 20%.

A next attempt needs measured bitrates, and a faster return of the estimate.

**Test:** `known_issue_a_slow_downlink_without_directors_silences_its_host`.

**The open case was fixed later** by [a local pause of the largest videos](../adaptive-bitrate.md). Its test is now `a_slow_downlink_without_directors_keeps_its_audio`.
