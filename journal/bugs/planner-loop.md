# One valid show made the planner loop until memory ran out

**Found by:** an independent tester (a model), with random shows near capacity.

**How it showed:** A show of nine performers, one of them private, and one relay node got no further plan. The leader grew by 130 MiB/s, and so did its successor. A dry run sufficed.

**Cause:** `downgrade_subtree` removes each node that has lost its protection. If that was a relay, the repair of its orphans added the same relay again, unprotected. Each round also left copies of the tree in the undo log.

**Fix:** The downgrade fails once a removed host reappears. Every run also has [a work limit and a fallback](../panic-containment.md).

**Tests:** `a_downgrade_ends_although_each_repair_adds_an_unprotected_relay`, `an_endless_search_stops_at_the_work_limit_with_bounded_memory`, and the random tests
`every_run_ends_with_a_valid_delta` (1 of 2,100 seeds failed before; 0 of 18,000 after) and `random_changes_match_their_dry_runs_and_always_get_a_valid_plan`.
