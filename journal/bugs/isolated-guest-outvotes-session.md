# One unreachable guest kept all other hosts down

**Found by:** an independent tester (a model).

**How it showed:** Four hosts returned from an outage of 9 s and exchanged media, but stayed down beside a guest that reached nobody. Their blanks were refused.

**Cause:** Only up hosts voted. The guest had come up during the outage, and the four could not vote for each other.

**Fix:** [The link graph](../link-graph.md) decides who votes.

**Test:** `hosts_that_return_together_outvote_an_isolated_host_that_came_up_in_their_absence`, `the_largest_component_is_up_after_any_history`.
