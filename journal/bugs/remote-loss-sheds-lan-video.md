# Loss at the only remote host shed video on the LAN

- **Found by** an independent tester (a model), as a regression of [the fix for LAN peers](lan-peer-hides-bottleneck.md). Three hosts
  shared a LAN, and a remote one lost 20% of its packets. An uplink estimate fell to 500 kbps, and video within the LAN froze for 17 s.
- **Cause.** Without the LAN peers, one link was a quorum for loss, but the estimate limits the LAN links too.
- **Fix.** A host with a LAN peer needs loss on at least two remote links.
- **Cost.** With one remote peer, a bottleneck that drops packets without delaying them is not detected:
  `known_issue_lan_with_one_remote_peer_misses_a_bottleneck_with_a_shallow_queue`. One with a long queue still is.
- **Test:** `loss_at_the_only_remote_peer_leaves_the_estimate_unchanged`.

**The open case was fixed later** by [one estimator](../one-estimator.md). Its test is now `lan_with_one_remote_peer_detects_a_bottleneck_with_a_shallow_queue`.
