# The default uplink limit shed a load that fits

- **Found by** the run on many machines, and reproduced in `shared-uplink`: 61% of its video was on time, against 96% with limits set by hand.
- **Causes.** A train shares the queue with a running broadcast, so 25 Mbps measured as 20.5, and the broadcast was then subtracted again.
  A margin of 10% came on top of the margins of the planner and of the default broadcast bitrate.
- **Fix.** Five bursts of 80 ms follow the trains. They enter the queue 32 times as fast as it drains, so they leave it at the full capacity.
  Their median counts if it is 108 to 150% of the trains' result; a higher one is a shaper's burst allowance. The margin is 2%. The trains
  measure about 1% too little, so the show and a broadcast of 8 Mbps with its headers still fit 25 Mbps.
- **Tests:** `a_host_measures_its_uplink_beside_its_broadcast_unless_a_limit_is_set`, and the gates of `shared-uplink` in the web tests.

| `shared-uplink`, seeds 1 and 2 | Video on time, % | Broadcast rate share, % |
|---|---|---|
| Before | 61 | 99.9 |
| Bursts, margin of 4% | 84-85 | 99.8 |
| Bursts, margin of 2% (chosen) | 87 | 99.8 |
| A fixed limit of 20 Mbps, with only the estimator protecting the broadcast | 100 | 97.4-97.7 |
| The same with 22.5 Mbps | 99-100 | 91-96 |

The last two rows rule out a limit that rises by itself: the estimator finds the free capacity only by queueing the broadcast.

The first version took a token bucket that ended in the middle of a burst for capacity: an independent tester (a model) measured up to 35 of
25 Mbps. The rate of the bursts' last thirds now bounds the result (`the_burst_allowance_of_a_shaper_does_not_count_as_capacity`).

## Cost and limits

- The measurement takes about a second longer. Beside a running broadcast it varies by about 5%, and 1 of 20 hosts still measured too little.
- A host cannot know that its broadcast will take less than 8 Mbps. The remaining distance to limits set by hand is that difference,
  and `--broadcast-bitrate` closes it.
- On Wi-Fi, whatever the show sends during a stall is queued with the broadcast, so a higher limit costs the broadcast more.
