# The plan keeps a dead edge of a host that loses its links one by one

**Found by:** An independent tester (a model). The subscriber got no frame for 20 s, and was listed only as `unprotected`.

**Cause, from reading:** The planner ignores the dead links of a host with under half of its links, which it expects to go down. The leader keeps that host up,
because one peer still reaches it.

**Fix:** None was tried yet.

**Test:** `known_issue_a_host_that_loses_most_links_one_by_one_keeps_a_dead_edge`.
