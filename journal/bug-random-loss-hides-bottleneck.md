# Earlier random loss hid a slow uplink for 27 s

- **Found by** an independent tester (a model). An uplink lost 25% of its packets for 4 s, and then fell to 1.8 Mbps with a 10 ms queue. Nothing was shed for 27 s,
  and about 60 of 640 video frames arrived.
- **Cause.** After a decrease that did not reduce the loss, all loss was ignored for 30 s. So short a queue shows only as loss.
- **Fix.** For those 30 s, loss counts if its ratio is 15 points above the one that proved random. The tester's script then shed after 1.7 s and delivered at least 639 frames, in three runs.
- **Tried and undone:** ending the suspension after 1 s without loss. It passed the script too, but each new period of random loss then cost a decrease.
  With 25% loss for 3 of every 5 s, a simulated host with two peers reported a lower estimate for 15.5 of 60 s. It is 1.4 s both before and with the fix.
- **Limit.** A bottleneck with a short queue that loses less than that ratio is still found only after the 30 s.
- **Test:** `shallow_bottleneck_is_detected_soon_after_random_loss_has_ended`.
