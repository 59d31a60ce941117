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

## The cost removed

- **Found by** the measurement above; 3 hosts could freeze for all of a 20 s run.
- **Causes.** The queues of unpaced frames also reverse direction, so they set an allowance that lasted for many seconds. Probes and the
  measured drain of a queue then subtracted it, missed their own queue, and raised the estimate to twice the capacity.
- **Fix.** Delay counts as jitter only as far as no single capacity explains it: the meter takes the fifth highest departure rate of its
  samples, and subtracts the time that the host's own bytes need at that rate. A probe subtracts half of the allowance, and a drain
  adds it to its duration. Samples are 10 ms apart, because a liveness probe had filled the window with 30 reports of one instant.
  A decrease is reverted if jitter that is measured within 3 s explains it.
- **Tests:** `small_session_with_excessive_limit_detects_its_bottleneck`, `decrease_for_sudden_jitter_is_reverted_once_the_jitter_is_measured`,
  `queue_of_a_broadcast_does_not_read_as_jitter`.

| Mean missed frames, simulated, seeds 31 to 50, which the tuning did not use | 0.2.0 | After |
|---|---|---|
| 3 hosts, uplinks of 8 Mbps, queue of 1 s, limit of 100 Mbps | 822 | 31 |
| 2 hosts, uplinks of 4 Mbps, limit of 25 Mbps | 432 | 0 |
| 2 hosts, 30 ms of jitter | 132 | 6 |
| 3 hosts, 10 ms of jitter, one uplink falls to a fifth | 620 | 251 |

The first row's rest is nearly all one seed that sheds a video, as about 1 in 20 did before any allowance existed: that load needs an estimate of
94% of the capacity. The test therefore uses uplinks of 8.5 Mbps, on which 0.2.0 misses frames on all six seeds.

| Failed attempt | Result |
|---|---|
| Only the unexplained delay, without reversals | A broadcast's queue read as jitter, and the broadcast kept 49-65% of its rate instead of 89-93% |
| The highest departure rate, or a percentile of the window | One outlier, or the heartbeats before the first frame, restored the false allowance |
| A faster decay of the allowance | 2 hosts with 20 ms of jitter missed up to 304 frames |
| Probes that subtract no jitter | An estimate stayed low for 20 s |
| Accepting increases of 1/64 instead of 1/24 | No fewer shed videos, and probes overloaded cross traffic repeatedly |

## Still open

- With heavy jitter, the estimate of a small session can stay above a slow uplink: `known_issue_jitter_keeps_the_estimate_above_a_slow_uplink`.
  An independent tester (a model) saw subscribers then shed for their downlinks, and return up to 20 s late, in 7 of 11 runs and in none of 12 with 0.2.0.
  That is not traced, and the test shows only the estimate. The change stays, because the freezes that it removed needed no jitter and no fault.
- Jitter that starts suddenly can still lower the estimate for up to 2.2 s: `known_issue_sudden_jitter_can_lower_the_estimate_for_over_a_second`.
- With 30 ms of jitter, 40 hosts miss about a tenth of their video, also in runs without any decrease of an estimate.
- Loss of 5% in bursts of 20 packets sheds a few subscriptions, also without any decrease.
- 40 hosts with five times too high a limit shed video, although they measure the capacity correctly.
- Beside paced cross traffic, the median router queue is 24 and 27 ms on 2 of 30 seeds, against a limit of 20 ms:
  `known_issue_paced_cross_traffic_meets_a_standing_queue_on_some_seeds`.
