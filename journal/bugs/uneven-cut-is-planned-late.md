# An uneven cut was planned late

- **Found by:** an independent tester (a model), in the simulator.
- **How it showed:** when 6 of 20 hosts lost the others, crossing audio stopped for 940 ms. Sometimes one of the six was declared down.
- **Cause:** the leader waited 700 ms if either end of a link had lost most of its peers. Votes could also precede the host's own report.
- **Fix:** it waits that long only if both ends have, and a vote during a new cut waits 300 ms. See [network-cuts.md](../network-cuts.md#uneven-cuts).
- **Tests:** `the_plan_bypasses_an_uneven_cut_within_350_ms_although_idle_links_fail_later`, `a_host_that_reports_an_uneven_cut_last_stays_up`.
