# With jitter, a slow uplink was shed as its subscribers' downlinks

- **Found by** an independent tester (a model), as a regression since 0.2.0. A publisher with 0 to 40 ms of jitter sent to two hosts on one LAN. When its
  uplink fell to 4.5 Mbps, they were shed with `downlink_capacity`, and returned up to 20 s late.
- **Causes.** Since LAN peers are recognized without a NAT, each subscriber had one remote link, and trusted its sender to clear a queue at the uplink.
  The sender did not: its jitter allowance of 120 ms hid the queue, its probes subtracted 60 ms and so missed their own queue, and a standing queue
  after a first, noisy decrease counted as a longer path.
- **Fix, at the receiver.** A sender with two remote peers announces when both links are delayed. The receiver then does not count that link as its downlink.
- **Fix, at the sender.** After a decrease with known jitter, a probe lasts longer by the allowance, and counts its loss and all delay above the fifth
  percentile. One that passes under 97% of the estimate lowers it, at most twice, and the next increase keeps a larger margin. A queue that outlasts the first decrease causes a second.
- **Tests:** `slow_uplink_with_jitter_is_no_slow_downlink_and_its_estimate_recovers`, `jitter_does_not_keep_the_estimate_above_a_slow_uplink`.

The tester's script showed the bug in 3 of 4 runs before and in 0 of 4 after; the videos returned within 1.1 to 2.9 s. In the transport's simulation,
with three kinds of jitter and queues of 60, 100 and 300 ms:

| | Before, seeds 0 to 5 | After, seeds 400 to 407, which no tuning used |
|---|---|---|
| Subscribers with a false downlink estimate | 51 of 108 | 3 of 144 |
| Time with the estimate over 102% of the capacity, detection included | 42 to 57% | 3 to 13% |
| Return to 15 Mbps, uniform jitter up to 40 ms | 0.5 to 2.8 s | 1.1 to 2.2 s |
| The same, exponential jitter with a mean of 20 ms | 0.6 to 7.3 s, median 2.2 | 1.3 to 9.2 s, median 3.2 |

The last row is the cost. The three false estimates had 8 ms of jitter and the longest queue, behind which the announcement itself waits.
Probes stay noisy: over 120 seeds of the second test, the median estimate is typically 89% of the capacity, and at most 100%. The last two constants were chosen on those seeds.

| Failed attempt | Result |
|---|---|
| Only the changes at the sender | With a queue of 300 ms, 10 to 12 of 12 subscribers still estimated a downlink |
| Probes that subtract the 25th percentile | The estimate exceeded the capacity for up to half of the time |
| Counting a probe's delay only if it exceeds the median | The same: a standing queue raises the median |
| A lower loss threshold with jitter | No clear gain |
| A smaller allowance (12 reversals instead of 32) | Sudden jitter halved the estimate for up to 9.7 s |

## The estimate stayed below the limit

- **Found by** an independent tester (a model), as a regression of this fix. After a slow period with jitter, the estimate stayed at 90% of the limit, and video stayed shed.
- **Cause.** The probe that restored the limit passed under 97% of it, and so lowered it again. The larger margin after that decrease then kept every probe from restoring it.
- **Fix.** A probe at the limit lowers nothing, and the margin does not apply to a restoration. With jitter, a probe restores the limit if it passes 89% of it.
- **Cost.** On 60 further seeds, the limit returned within 3.6 s with uniform jitter, but took 1 to 12 s with the exponential one. With jitter, a capacity
  just below the limit can be taken for the limit.
- **Test:** `estimate_returns_to_the_limit_and_stays_there_after_a_slow_uplink_with_jitter`.

## A longer path blocked every probe

- **Found by** the same tester. When a slow period with jitter ended on a path that was 120 ms longer, video stayed shed for 30 s or more.
- **Cause.** A probe subtracted at most half of the jitter allowance from its delay, so the rest of a standing delay counted as its own queue.
- **Fix.** It subtracts the lowest recent delays in full. The measurements above did not get worse.
- **Cost.** Such an estimate needs 4 to 7 s to reach 7.5 Mbps.
- **Test:** `estimate_with_jitter_recovers_on_a_longer_path`.

## The announcement hid a slow downlink

- **Found by** the same tester. A sender with a longer path or 100 ms of jitter announced a queue without end, so its subscriber never estimated its downlink and received no video.
- **Cause.** Each announcement cleared the receiver's evidence, and the sender cannot tell such a delay from a queue.
- **Fix.** Announcements excuse overloads for 2 s, in which a sender clears its queue. One that still recurs counts. False estimates stayed at 3 of 144.
- **Cost.** Behind such a sender, a slow downlink is shed after 3 to 6 s instead of 2:
  `known_issue_jitter_at_the_only_sender_delays_the_detection_of_a_slow_downlink`. Without the announcement, a slow uplink was misattributed for up to 20 s.
- **Test:** `slow_downlink_behind_the_only_link_is_detected_although_jitter_delays_all_links_of_its_sender`.

**The open case was fixed later** by [one estimator](../one-estimator.md). Its test is now `jitter_at_the_only_sender_does_not_delay_the_detection_of_a_slow_downlink`.
