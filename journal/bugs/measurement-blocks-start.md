# The uplink measurement could block a host's start

- **Found by** an independent tester (a model). Without `--uplink-limit`, a host behind a firewall that drops large UDP packets never joined, although
  its tunnel would have worked. While the measurement retried, as in any director outage, `/healthz` and `/readyz` hung.
- **Causes.** The measurement used TCP only if small requests got no answer. The API's port was bound before the measurement, and served after it.
- **Fix.** A measurement that fails over UDP is repeated over TCP. Until it ends, a second server on the same socket answers `/healthz`, serves the compositor
  page, and refuses everything else with `not_joined`.
- **Cost.** A client that connects during the measurement is refused, as before the join, where it used to wait.
- **A lead, not examined.** Over TCP, another tester measured 3.5 and 4.2 Mbps on an uplink of 3 Mbps in 2 of 5 runs.
- **Tests:** `a_host_without_an_uplink_limit_joins_behind_a_black_hole`, `a_host_answers_health_checks_while_it_cannot_measure_its_uplink`.
