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

A slow uplink with jitter has [its own page](slow-uplink-with-jitter-reads-as-downlink.md).

## Jitter in large sessions

- **Found by** the scenario `jitter-40-hosts`, which missed a tenth of its video without any decrease of an estimate.
- **Causes.** Gaps from jitter made each host suspect a peer 17 times a second, and the repairs raised the wire bytes to 1.57 times the payload. The planner
  knew only minimum round trips, and built trees whose hops each took 100 ms longer than it assumed.
- **Fix.** A link's timeouts grow with the part of its mean inbound queueing delay that has lasted for 1.5 to 3 s. The mean holds back repairs that would wait in that delay. Hosts report
  the typical jitter of a link as part of its round trip.
- **Cost.** A failed peer behind a congested or jittery link is suspected up to 160 ms later.
- **A first version** used the current mean. A suddenly slowed uplink was then relieved later, and `lossy` missed 125 frames instead of 81 on one seed.
  Only the lasting part, in turn, gained nothing when all uplinks stall, so the current mean counts after a long gap. With 16 hosts that stall for a tenth
  of the time, seeds 1 to 6 then miss 609 frames on average instead of 781, and their longest freezes average 0.96 s instead of 1.39 s.
- **Test:** `lasting_heavy_jitter_causes_few_suspicions_and_a_failure_is_still_detected`.

| Seed 2, 5 s; each row adds to the one above | Missed frames | Wire bytes per payload byte |
|---|---|---|
| Before | 6,831 | 1.57 |
| Longer timeouts | 5,590 | 1.46 |
| Repairs judged by the mean delay | 4,025 | 1.28 |
| Jitter in the reported round trip (a prototype that used the inbound mean) | 1,555 | 1.21 |

## Sudden jitter

- **Found by** a test over more seeds: jitter that started suddenly halved the estimate for up to 2.2 s.
- **Cause.** The meter's window still held its samples from before the jitter, and needed about 40 new ones.
- **Fix.** Beyond 24 samples, a delayed one displaces the oldest if that had no delay. Of 60 seeds, one now exceeds 1 s, with 1.04 s; before, 5 of 24 did.
- **Failed attempt.** Reverting a decrease on less evidence also reverted real ones behind a queue of 300 ms, and the estimate was then too high for up to 37% of the time.
- **Test:** `sudden_jitter_lowers_the_estimate_for_at_most_a_second`.

## Still open

- `jitter-40-hosts` now misses 2,917 frames instead of 16,232, and its longest freeze fell from 11.8 to 2.6 s. Lost keyframes still leave some pictures undecodable for 12 s.
  Packets keep their order, so 30 ms of mean jitter adds about 100 ms to each hop, and popular tracks need three or more.
- `burst-loss` drops 20 consecutive packets of a path on average, which on a link with one audio track is an outage of 400 ms. Its longest freeze was on
  a track with one subscriber, so no other path existed. No fix was found for the video that the repairs miss.
  The longer timeouts change nothing beyond the noise: seeds 1 to 5 missed 126 to 930 frames before, and 48 to 894 after.
  Leases raise the wire bytes to 1.4 times the payload, and the slowest frames wait about 200 ms in uplink queues. Two attempts to reduce them were not kept,
  because three or four of seeds 1 to 4 still failed. Those seeds miss 894, 256, 309 and 151 frames. Without the doubling of the switch-back delay they
  missed 820, 150, 202 and 70. When relays with a long queue also refused leases for lag, they missed 442, 340, 178 and 113, and one froze for 2.4 s.
- In `aligned-keyframes`, single uplinks queue for 250 to 350 ms while they send all keyframes at once. The planner knows no keyframe sizes. No fix was tried.
- `video-6mbps` and `uplink-limit-too-high` fail by subscriptions that the planner sheds at a scene change. The estimates of the latter are right, at 95% of the capacity.
- Beside paced cross traffic, the median router queue exceeds 20 ms on 12 of 80 seeds: `known_issue_paced_cross_traffic_meets_a_standing_queue_on_some_seeds`.
  Draining a short standing queue broke the test's other limits on a further seed. One decrease for such a queue left 8 of 80, and would also follow every longer path.
