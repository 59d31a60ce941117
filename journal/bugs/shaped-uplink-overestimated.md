# An uplink behind a token bucket was estimated at up to twice its rate

- **Found by** an independent tester (a model), with the kernel's `tbf` at 5 Mbps and a limit of 24 Mbps. The estimate swung between 4.7 and 11.3 Mbps
  without end, little was shed, and running subscriptions delivered 35 to 88% of their frames. A bucket of 50 kB sufficed.
- **Cause.** A probe lasts 80 to 200 ms, and the drain before it refills the bucket. So it passed, and nothing remembered that the last increase had failed.
- **Fix.** After two large increases that each ended within 10 s at the previous capacity, the next probe lasts 1 s, and twice as long after each further failure,
  up to 8 s. The ordinary detection of an overload ends it early, and its measurement can then raise the estimate but not lower it.
  In the tester's script, every running subscription then delivered over 90% of its frames from 10 s on, with buckets of 50 kB, 150 kB and 1 MB (one run each).
- **Rejected without a trial:** a pause of the probes, which would delay the return of video after a real increase.
- **Cost.** Frames are still missed during the first two overloads, or more with a large bucket. Each long probe fills the router's queue to about 80 ms, every 2 to 3 s.
  The estimate returns later by the probe's duration, also after three equal dips of the capacity within seconds of each other.
  In eight simulated bottlenecks without a bucket, with and without jitter or cross traffic, 23 of 24 runs had the same queues and estimates as before. In the other, the queue's 95th percentile rose from 16 to 31 ms.
- **Kept regression.** Another independent tester (a model) measured that cost after four or five equal dips of a plain uplink: video returned after 7 to 10 s instead of 1 s.
  With jitter and a queue of 600 ms, the long probes raised the delay's 95th percentile from about 120 to 330 ms, and video missed 2% of its frames. The old bug was worse, so the fix stays:
  `equal_dips_of_an_uplink_are_no_token_bucket`. [Traffic now disproves a bucket](../estimate-expiry.md), which ended this regression.
- **Not improved:** a bucket at a host with two peers and 40 ms of jitter. Its queue still reached 600 ms in the transport's simulation:
  `a_token_bucket_with_heavy_jitter_keeps_the_router_queue_short`. A bucket is now recognized despite jitter, and the queue exceeds 300 ms in a quarter of the runs instead of four fifths.
- **Test:** `estimate_behind_a_token_bucket_settles_at_the_sustained_rate`.
