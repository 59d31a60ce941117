# The plan keeps a dead edge of a host that loses its links one by one

**Found by:** An independent tester (a model). The subscriber got no frame for 20 s, and was listed only as `unprotected`.

**Cause:** The planner ignored the dead links of a host with under half of its links, which it expected to go down. The leader keeps that host up,
because a peer still reaches it.

**Fix:** A host is not isolated while usable links connect it to most hosts, over any number of hops.

**Cost:** The edges of a host that loses all links but one move after 1 s, even if it is about to be declared down.

**Test:** `subscriber_that_loses_most_links_one_by_one_is_reported_as_shed`, `subscriber_that_loses_most_links_one_by_one_moves_to_its_last_supplier`.
