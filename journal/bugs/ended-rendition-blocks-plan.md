# The validator rejected the plan after a rendition ended

**Found by:** Random planner histories, 1 of about 20,000. A rejected delta blocks all planning of its session until an input changes.

**Cause:** A rendition became unusable while one host of its route was down. Its subscribers counted as interrupted by that failure,
but not as running, because only usable renditions were searched. So the same run placed them on reserved capacity, which the validator
permits only for a subscription that an earlier plan has reported as interrupted.

**Fix:** A subscription is running if any committed route of its track has it.

**Test:** `a_rendition_that_ends_while_a_subscriber_is_down_overloads_no_backup`.
