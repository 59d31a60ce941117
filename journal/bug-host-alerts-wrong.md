# The alert on hosts stayed on after a restore, and off when all hosts failed

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A host that did not return after a restore stayed `down` although it was revoked | A revocation changes only a joined member | Without a used invitation it is reported as `revoked`. Its stored status, on which verdicts depend, stays |
| No gauge changed when all hosts of a session failed | Only other hosts' reports mark a host down | Each replica exports `host_connections`, which an alert compares with `hosts_up` |

**Cost.** None.

**Tests.** `a_host_that_has_not_joined_again_after_a_restore_counts_as_down_until_it_is_revoked`, `the_metrics_reveal_that_the_last_host_has_failed`.
