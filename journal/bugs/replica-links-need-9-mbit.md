# The documented 1 Mbit/s between replicas stopped every session at full size

**Found by** an independent tester (a model). With 4,027 hosts behind links of 1 Mbit/s, no `blank` was accepted in 20 s.

**Cause.** The leader sent each follower 8.6 Mbit/s, mostly field names, noise in link measurements, and reports that no request needed.

**Fix.** [Compression, a noise filter and a smaller reply](../replica-traffic.md) bring that to 1.1 Mbit/s.

**Test.** `a_repeated_report_takes_few_bytes_after_those_of_1300_other_hosts` and `noise_repeats_the_previous_values_but_drift_and_outages_pass`. In the tester's script, the `blank` now takes 0.2 s.
