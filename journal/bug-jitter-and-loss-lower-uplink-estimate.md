# Jitter or a loss burst lowered the uplink estimate

- **Found by** an independent tester (a model). With 20 ms of jitter, two hosts that needed 13% of their uplinks got under 25% of their
  video. A loss burst of 430 ms lowered the estimate after it had ended.
- **Causes.** With one or two links, no other link shows that the queue is empty, so jitter read as a growing queue. Loss counted as
  recent by the arrival of its report, not by the send time of its packets.
- **Fix.** A host with fewer than three peers subtracts from each report the delay that the link's reversals of direction can explain,
  up to 120 ms. A first decrease for loss needs loss among the packets of the window's last 200 ms.
- **Tests:** `heavy_jitter_on_a_single_link_is_no_bottleneck`, `loss_that_ends_before_the_verdict_leaves_the_estimate_unchanged`.

## Cost

If the limit is several times the capacity and the load is near the capacity, the queues of unpaced frames resemble jitter, and a small
session now detects the bottleneck late. The fix stays because the old fault was worse and needed no wrong limit.

| Simulated, seeds 1 to 6: missed frames; longest freeze | Before | After |
|---|---|---|
| 2 hosts, 20 ms of jitter (9,600 frames) | 2,725 to 3,581; 30 s | 0 to 47; 1.0 s |
| 3 hosts with 4 videos each, uplinks of 8 Mbps, queue of 1 s, limit of 12 Mbps (19,200) | 0 | 0 |
| The same with a limit of 100 Mbps | 0 | 0 to 2,505; 11.7 s |
| 2 hosts with 2 videos each, uplinks of 4 Mbps, queue of 1 s, limit of 25 Mbps (6,400) | 0 | 0 to 255; 2.1 s |

## Failed attempts

- The allowance for any number of peers: 40 hosts with five times too high a limit missed 41,868 frames instead of 5,058.
- Tolerating the packet time at the estimate instead of the limit: a collapsed estimate kept the jitter from being measured.
- A window of 32 reports: a bottleneck on a path that also pauses was detected wrongly.

## Still open

- Jitter that starts suddenly lowers the estimate for several seconds, so the test begins to measure after 10 s:
  `known_issue_sudden_jitter_lowers_the_estimate_for_seconds`.
- The late detection above: `known_issue_small_session_with_excessive_limit_detects_its_bottleneck_late`. Its 3 hosts miss up to 3,233 of
  19,200 frames, and on 2 of 6 seeds a subscription freezes for all 20 s. The previous release missed at most 3 frames.
- With 30 ms of jitter, 40 hosts miss about a tenth of their video, also in runs without any decrease of an estimate.
- Loss of 5% in bursts of 20 packets sheds a few subscriptions, also without any decrease.
- 40 hosts with five times too high a limit shed video, although they measure the capacity correctly.
- Beside paced cross traffic, the median router queue is 24 and 27 ms on 2 of 30 seeds, against a limit of 20 ms:
  `known_issue_paced_cross_traffic_meets_a_standing_queue_on_some_seeds`.
