# Two long dry runs blocked those of every session

**Found by:** an independent tester (a model).

**How it showed:** After two dry runs of a show with 245 hosts, all others got 503 for minutes, also after both commands
had exited.

**Cause:** Two workers served all sessions, and a run was never canceled.

**Fix:** A session has one run at a time. After 500 ms a run moves to one of two permits for long runs, or fails. The
planner stops when the request's connection closes.

**Cost:** A third concurrent long run gets 503.

**Tests:** `a_long_dry_run_blocks_no_other_session_and_ends_with_its_request`.

## The length of that run

**Cause:** To free an uplink, the planner moves each of its edges, tries every relay node for each move, and up to 12 leaves for each relay node. A profile
had 95% of the time there. The leader's own plans for that show took as long.

**Fix:** A run frees no more capacity once those attempts have covered 5 million tree nodes. Sessions without relay nodes never count any.

| Hosts, relay nodes | Greatest count without the bound | First run, before and after | Degraded subscriptions, before and after |
|---|---|---|---|
| 40, 6 | 1.8 million | Unchanged | Unchanged |
| 60, 7 | 2.7 million | Unchanged | Unchanged |
| 100, 11 | 18 million | 13.2 s, 5.7 s | 326, 326 |
| 220, 25 | 251 million | 122 s, 9.2 s | 583, 583 |

Nine in ten hosts were private, with ten tracks for all. Each is one run of the development profile on a busy machine. The whole dry run for 220 hosts now takes 18 s there.

**Test:** `the_search_through_relay_nodes_is_bounded`. It replaces an expected failure with a timeout, which a busy machine would still exceed.
