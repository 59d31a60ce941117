# One host's packet loss lowered the uplink estimates of others

- **Found by** an independent tester (a model). One of nine hosts lost 35% of what it received. Two or three others stayed 15% low, and their subscriptions froze for up to 8 s.
- **Cause.** Loss counted as shared once a second path had lost a single packet. Two such overloads then read as a token bucket. The property test also showed that a receiver with lasting loss spoiled every probe.
- **Fix.** Loss is shared only if the paths other than the worst have a quarter of the overall loss rate. Otherwise a probe ignores it.
- **Tests:** `the_loss_of_one_receiver_leaves_the_uplink_estimate_of_its_sender`, and the case `WiredWithLossyPeer` of `estimate_returns_within_20_s_after_random_disturbances`.
