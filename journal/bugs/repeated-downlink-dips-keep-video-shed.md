# Repeated dips of a downlink keep video shed for up to a minute

- **Found by** an independent tester (a model). A downlink fell for 3 s, each time within 5 s of the return of its video. The returns took 1.7, 1.9, 2.3, 6.2,
  14.2, 30.2 and 62.3 s. With 8 s between a return and the next dip, each took under 2 s.
- **Cause.** The time before the first probe doubles each time an increase brings the overload back.
- **No fix was tried.** That doubling is the only protection against a bottleneck that passes the probes, such as a token bucket, and against repeated restorations on trial.
  Each failed increase costs all of the host's tracks 0.5 to 1 s. Longer probes, as [on the uplink](shaped-uplink-overestimated.md), could tell the cases apart,
  but a padding request lasts at most 255 ms.
- **Test:** `known_issue_repeated_dips_of_a_downlink_delay_the_return_of_its_tracks`.

**The open case was fixed later** by [one estimator](../one-estimator.md). Its test is now `tracks_return_within_4_s_after_each_of_repeated_dips`.
