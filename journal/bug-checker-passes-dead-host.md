# The checker passed a dead host that stayed `up`

**Found by:** A review of the campaign's checks (by a model).

**Cause:** No rule compared a host's failure with the plan.

**Fix:** The `recovery` rule requires that the host is a child in no route 2 s after its failure, if that is the only fault. An independent tester (a model)
showed that the first version wrongly failed a partition of most hosts. The rule now skips faults with several victims or a replica, and sessions of two hosts.

**Not covered:** A dead host that only publishes, because a recording has no host status.

**Test:** `recovery_rejects_a_failed_host_that_stays_in_the_plan`, `recovery_expects_no_removal_after_one_fault_with_several_victims`.
