# A dry run forgot the uplinks that a connection test had measured

**Found by:** an independent tester (a model).

**How it showed:** Hosts with 2 Mbps joined before the show and left. A dry run then assumed 14.5 Mbps, and said that the show fitted.

**Cause:** Uplinks were saved only with a plan delta, and a session without subscriptions has none.

**Fix:** A run without a delta saves each estimate that is new or has changed by over 10%. The first version also saved the initial 4 Mbps of a host without peers, as another tester found, so the host must now have a link. That costs at most one small log entry for each run.

**Test:** `a_dry_run_assumes_the_uplinks_that_hosts_measured_without_any_route`.
