# With jitter on a downlink, shed video returns late

- **Found by** an independent tester (a model). A downlink with 0 to 50 ms of jitter fell to 2 Mbps for 6 s. Its video returned 7 to 27 s after the capacity, and after 2 s without the jitter. **Open.**
- **Cause.** An increase needs two consecutive probes that pass 10% more than the estimate. Jitter reads as the probe's own queue, which lowers its result and delays the next probe by 1.5 s.
- **Test:** `known_issue_jitter_on_a_downlink_delays_the_return_of_its_tracks`.
