# The checker passed a dead host that stayed `up`

**Found by:** A review of the campaign's checks (by a model).

**Cause:** No rule compared a host's failure with the plan.

**Fix:** The `recovery` rule requires that the host is a child in no route 2 s after its failure, if that is the only fault. An independent tester (a model)
showed that the first version wrongly failed a partition of most hosts. The rule now skips faults with several victims or a replica, and sessions of two hosts.

**Second fix:** A host that only publishes is never a child, so it passed. With each plan, the lab now records the publishers of the subscriptions
that are not `inactive`, and the failed host must not be among them. Older recordings lack that event, and are checked as before.

**Test:** `recovery_rejects_a_failed_host_that_stays_in_the_plan`, `recovery_rejects_a_failed_host_that_stays_in_the_plan_as_a_publisher`,
`recovery_expects_no_removal_after_one_fault_with_several_victims`.
