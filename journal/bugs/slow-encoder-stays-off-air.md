# A slow or jittery encoder was off the air for seconds

**Found by:** An independent tester (a model). At 0.9 of real time it froze for 7.8 s, at 0.75 for good, and with jitter
a pause cost 12 s.

**Cause:** To keep a backlog from passing a `clear`, the mapping waited for steady transit. A slow clock looks the same.

**Fix:** The mapping follows lateness after 1 s again. Each frame states its distance from the last steady transit as
added delay, so only a `clear` waits. Transit that swings without a trend counts as steady.

**Cost:** A backlog that lasts over 1 s airs with later timestamps, and delays a `clear` by 400 ms more than its length.

**Test:** `encoder_slightly_below_real_time_loses_no_frame`, `overloaded_encoder_stays_within_the_deadline_after_10_s`,
`encoder_with_jitter_returns_to_air_after_a_pause_of_its_clock`.
