# A session shed video beside idle pool machines

**Found by:** an independent tester (a model).

**How it showed:** Each of two shares of 9 Mbps carried two copies of 3 Mbps. Two subscriptions stayed shed, and no machine was added.

**Cause:** A share counted as full only above 75%.

**Fix:** It is also full if its budget has no room for a copy of a track that lacks capacity.

**Test:** `a_share_without_room_for_a_shed_copy_is_full`.
