# The checks of a black hole displaced video

- **Found by** an independent tester (a model). A host with a limit of 800 kbps and 13 peers lost its large UDP packets. Its tunnel opened, but
  none of its video arrived.
- **Cause.** Each link sent full-size ICE checks, a full-size probe every 500 ms and a heartbeat every 60 ms, all ahead of media: 510 kbps together.
- **Fix.** The checks and the probes may each use 1/16 of the limit. Checks to relay nodes are never refused, because only they end a tunnel. A peer that
  still responds gets the usual slow heartbeats. The same script now measures 170 kbps of UDP, and all video arrives.
- **Cost.** At that limit, a repaired link is found after up to 2.5 s instead of 0.5 s. From 6.2 Mbps on, the probes of 20 links keep their interval.
  An independent tester (a model) measured a first freeze of 4.3 s instead of 3.3 s at that limit with 10 peers, and no change at 25 Mbps.
- **Tests:** `black_holes_on_many_links_use_a_small_share_of_a_low_uplink_limit`, `full_size_checks_use_a_small_share_of_a_low_uplink_limit`.

## Still open

A rate limit that passes a few large packets a second is no black hole, because each one resets the detection, and so opens no tunnel:
`known_issue_a_rate_limit_that_passes_few_full_packets_is_no_black_hole`. No fix was tried. Such a path also passes every probe and check, so
it would need a loaded trial before a tunnel ends.

At 800 kbps with 10 peers, the first freeze took 4.4 to 7.2 s in 22 runs on a loaded machine, against 2.3 to 2.4 s at 25 Mbps. Release 0.2.0 took 3.6 and 4.2 s, and 2.4 s.
In the transport's simulation, the last of 10 links is found blocked after 1.1 s at that limit instead of 0.55 s. The rest was not traced, and no fix was tried:
`known_issue_a_black_hole_at_a_low_uplink_limit_freezes_video_for_seconds`.
