# A route alternated between two trees without end

**Found by:** Random planner histories: 1 of 60 with 40 overloaded hosts, and 1 of 1,200 with 14 to 21. Each retirement issued the other tree.

**Cause:** A preparation for a backup or a subscription adopts the first steps of a chain of moves. Another preparation or an optimization undid that step in the next run.

**Fix:** An incomplete preparation may not restore the route that is retiring. That run then only retires it, and so starts no further one.

**Limit:** The planner keeps no memory beyond that route. A later run with another cause can repeat the two steps once.

**Test:** `preparations_that_undo_each_other_stop_issuing_routes`.
