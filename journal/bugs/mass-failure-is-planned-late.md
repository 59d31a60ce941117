# The survivors of a regional outage in a large session waited 3 s for a plan

**Found by:** an independent tester (a model).

**How it showed:** 100 of 250 hosts hung at once. They were declared down after 2.7 s, and the plan followed after 3 s.

**Cause:** The leader counted all votes again after each verdict. Once [the link graph](../link-graph.md) had replaced that, the verdicts took 0.26 s, but the plan 0.79 s:
[the renewals](down-hosts-stall-other-sessions.md) for the down hosts occupied the runtime.

**Fix:** That of the renewals, after which the plan follows at 0.34 s. Whether a voter reaches no peer is now also computed once, and not for each of its votes.

**Test:** `all_connections_share_one_scan_of_a_revision_and_one_seal_of_each_renewal`.
