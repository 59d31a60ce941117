# A slow uplink with a large token bucket is overloaded every few seconds

**Found by** an independent tester (a model). Two sources of 3 Mbps met a shaper of 5 Mbps with a bucket of 500 kB. The retained picture froze for about 2 s, four or five times in 30 s.

**Cause.** Suspected: a probe does not empty the bucket, and its success doubles the estimate. Three runs each gave 3 to 5 freezes before the [expiry of estimates](../estimate-expiry.md), and 4 to 5 after.

**Fix.** Open; none was tried.

**Test.** None of its own. `known_issue_a_token_bucket_with_heavy_jitter_fills_the_router_queue` shows the same overestimate under jitter.
