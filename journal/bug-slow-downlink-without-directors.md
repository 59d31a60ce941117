# A slow downlink silenced its host while no director ran

**Found by:** A review of the transport (by a model), reproduced in the simulator. Behind a queue of 600 ms, the host got no frame until the fault ended.

**Cause:** Only the planner shed for a downlink.

**Fix:** A host without a responsive director connection compares its routes with its downlink estimate. If they exceed it, the host keeps all
audio and the video that fits, and sends a pause request for the rest. It declines the children of those streams, and requests no repair for them.
The signal is new, and an older parent ignores it.

| Simulated outage, seeds 1 to 4: missed frames; longest freeze | Before | After |
|---|---|---|
| 8 hosts, one downlink of 8 Mbps for 6 s | 3,458 to 3,765; 6.0 s | 1,673 to 1,930; 8.8 s |
| The same with 15 Mbps and a queue of 25 ms | 560 to 759; 5.9 s | 746 to 834; 8.6 s |
| 4 hosts, all uplinks at a fifth, which can read as slow downlinks | 3,298 to 4,908; 7.8 s | 3,298 to 4,908; 8.1 s |

**Cost:** As with a plan, video returns only once probes have measured the restored capacity, up to 3 s later. In a slight overload, a few tracks
stop entirely, where many lost some frames. No status names the paused tracks.

**Test:** `a_slow_downlink_without_directors_keeps_its_audio`, `paused_video_resumes_without_directors`.
