# Earlier random loss hides a slow uplink for 27 s

- **Found by** an independent tester (a model). An uplink lost 25% of its packets for 4 s, and then fell to 1.8 Mbps with a 10 ms queue. Nothing was shed for 27 s,
  and about 60 of 640 video frames arrived.
- **Cause.** After a decrease that did not reduce the loss, all loss is ignored for 30 s. So short a queue shows only as loss.
- **Tried and undone (`4853f96`):** for those 30 s, loss counted if its ratio was 15 points above the one that proved random. The tester's script then shed after 1.7 s and delivered at least 639 frames, in three runs.
  But another independent tester (a model) alternated 20%, 60% and no loss without a bottleneck. False decreases then delivered 83 to 90% of the video, against 97 to 99%.
- **Tried and undone:** ending the suspension after 1 s without loss. It passed the script too, but each new period of random loss then cost a decrease.
  With 25% loss for 3 of every 5 s, a simulated host with two peers reported a lower estimate for 15.5 of 60 s. It is 1.4 s otherwise.
- **Test:** `known_issue_earlier_random_loss_hides_a_shallow_bottleneck`.

**The open case was fixed later** by [one estimator](../one-estimator.md). Its test is now `earlier_random_loss_hides_no_shallow_bottleneck`.
