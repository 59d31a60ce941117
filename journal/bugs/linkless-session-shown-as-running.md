# A session without any link was reported as running

**Found by:** an independent tester (a model).

**How it showed:** The only reachable host of three lost UDP. All subscriptions were dead for 30 s, all hosts were up, and no pool machine came.

**Cause:** A host that reached nobody had no vote, so there was no verdict. The planner and the pool both waited for one.

**Fix:** Such a host votes once the outage has lasted 1.5 s and the other end still reports. The hosts that go down then call the pool.

**Test:** `a_lasting_loss_of_all_links_leaves_one_host_up_and_a_brief_one_all`.
