# A dry run took unmeasured links for missing ones

**Found by:** an independent tester (a model).

**How it showed:** It reported `no_link` for a change that made a private host public, and for any change just after a
restart of all replicas.

**Cause:** Links were assumed only for hosts that were not up. Two hosts that may not link yet have no measurement, and
a new leader's estimate has only the planned links.

**Fix:** A link is assumed wherever the two hosts cannot have reported it. A host without a report is listed in
`assumed_uplinks`.

**Cost:** Such a link may turn out not to work.

**Tests:** `a_link_is_assumed_only_if_the_change_newly_allows_it`,
`hosts_that_have_not_reported_to_the_leader_are_listed_as_assumed`.
