# Probes that were never sent raised an estimate above the capacity

- **Found by** an independent tester (a model), as a lead: after stalls, two hosts with 18 Mbps free reported 36 and 44 Mbps. A random test reproduced it.
- **Causes.** After three probes whose padding did not arrive, the fourth counted as passed. That rule is for downlinks whose peers cannot spare padding, but stalls applied it to uplinks.
  A failed probe did not reset the count either, so a slow downlink's estimate rose to 113% of its capacity in 27 of 120 runs.
- **Fix.** An uplink returns in that way only to a rate that has passed before, and a failed probe resets the count.
- **Tests:** `process_stalls_neither_lower_the_estimate_nor_raise_it_above_the_capacity`, `estimate_of_a_bottleneck_is_held_until_it_ends`.
