# Consoles on a large session delayed the edits of the others

**Found by:** an independent tester (a model).

**How it showed:** With 24 consoles on a session of 250 hosts, a `blank` in another session took 0.4 s instead of 0.01 s.

**Cause:** A status lists every link, 5 MB in all, and was built and encoded on the runtime of all sessions. With packet loss, its attribution scanned all links for each host and each lossy host.

**Fix:** A worker encodes the status and the plan, one at a time for each session. The console requests only the links that it shows, and the attribution keeps totals for each uplink and downlink.
[The figures](../leader-cost.md#work-that-grew-with-the-session).

**Tests:** `a_status_with_a_minimum_round_trip_lists_only_planned_slow_and_unreachable_links`, `the_work_is_proportional_to_the_links_even_if_every_host_is_lossy`.
