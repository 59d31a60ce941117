# Late keyframes freeze pictures (open)

- **Found by** an independent tester (a model), in the simulator: `aligned-keyframes`, `video-6mbps`, `full-uplink-with-variable-bitrate`
  and `deep-tree-leaves-no-retransmission-time`. Their encoders ignore keyframe requests, so each missed frame costs up to 2 s of pictures.
- **Cause.** Plans use mean bitrates. With aligned keyframes, a publisher's own copies wait about 340 ms in its queue before the first hop.
  In deep trees, the path and the keyframe's queues leave no time for one retransmission.
- **Failed attempt.** Keyframes that pass other video of up to 100 ms earlier. More of them arrive, but the frames that they displace
  break the same groups of pictures. A fix needs plans that budget keyframe bursts and retransmissions.
- **Failed attempts.** Fewer duplicate copies during the burst. Seeds 1 and 2 of `aligned-keyframes` missed 189 and 243 frames; 228 and 271 when relays with a
  long queue refused leases for lag; and 268 and 258 without the doubling of the switch-back delay. Pictures stayed undecodable for 8 to 9 s.

| Seeds 1 and 2: missed frames; longest decodable freeze | As is | Keyframes first |
|---|---|---|
| `aligned-keyframes` | 185, 368; 9 s | 1,266, 1,387; 9 s |
| `video-6mbps` | 33, 0; 2.3 s | 227, 0; 4.3 s |
| `full-uplink-with-variable-bitrate` | 565, 307; 10 s | 631, 319; 10 s |
| `deep-tree-leaves-no-retransmission-time` | 35, 98; 9.9 s | 109, 121; 12.9 s |

**Tests:** those scenarios in `web/tests/known-issues/scenarios`, which are expected to fail.
