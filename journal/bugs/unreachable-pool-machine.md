# A pool machine that no performer reached was never replaced

**Found by:** an independent tester (a model).

**How it showed:** Two machines lost the performers' networks but reached each other. The four private performers were declared down, and no frame arrived for 45 s.

**Cause:** The machines vouched for each other, and the pool counted every up relay as usable.

**Fix:** [The link graph](../link-graph.md) prefers performers, and a machine that reaches none of them for 3 s is replaced. A performer must have reported since: the first version took their last reports for that, and another tester found that an outage of all performers then removed healthy machines.

**Test:** `machines_that_reach_no_performer_are_replaced`.
