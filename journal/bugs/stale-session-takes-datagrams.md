# One session on a pool machine took the datagrams of another

**Found by:** an independent tester (a model).

**How it showed:** A machine with a fixed port behind a symmetric NAT moved to another session. Its links to the pool stayed tunneled, although UDP worked.

**Cause:** The first session's relay still sent to that address, so the shared port gave all its datagrams to that relay.

**Fix:** An ICE check goes to all relays even from a known source, on at most half of the budget for broadcasts. Doing that for initiations instead changed nothing, because a link sends none before a check has succeeded.

**Test:** `ice_checks_from_a_known_source_reach_all_hosts_on_half_of_the_budget`.
