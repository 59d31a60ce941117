# A cut between networks of unequal size stopped audio for 4.5 s

**Found by:** an independent tester (a model).

**How it showed:** 6 and 2 hosts lost each other beside a ninth that reached all. Both hosts of the smaller network were declared down.

**Cause:** Each cut link was a vote against them until later reports showed a bridge. With [the link graph](../link-graph.md) nobody went down, but the freeze was still 2.3 s: a host that had lost most peers was in no [cut](../network-cuts.md), so each outage stayed hidden for 1 s, and the second run came 1 s after the first.

**Fix:** Such a host is in a cut too. The planner sees it after 700 ms, when a host that has lost all links has no idle one left.

**Test:** `an_uneven_cut_with_a_bridge_takes_no_host_down`, `the_plan_bypasses_an_uneven_cut_within_350_ms_although_idle_links_fail_later`.
