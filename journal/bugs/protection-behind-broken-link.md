# The plan called a subscription protected although its backup depended on its parent

**Found by:** an independent tester (a model).

**How it showed:** A private publisher lost its link to one of two relay nodes. The plan listed one of three subscriptions as unprotected, and all three stopped when the other relay node crashed.

**Cause:** Only a node's own two links were tested. The paths of its suppliers followed broken links.

**Fix:** Below a broken link, the planner computes which hosts each single failure cuts off. It reports those, and selects no such backup.

**Test:** `every_subscription_that_one_failure_stops_behind_a_broken_link_is_reported`.
