# The alert on hosts stayed on after a restore, and off when all hosts failed

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A host that did not return after a restore stayed `down` although it was revoked | A revocation changes only a joined member | Without a used invitation it is reported as `revoked`. Its stored status, on which verdicts depend, stays |
| No gauge changed when all hosts of a session failed | Only other hosts' reports mark a host down | Each replica exports `host_connections`, which an alert compares with `hosts_up` |
| `hosts_down` still was 0 then, and `hosts_up` counted the dead hosts | The same | A scrape asks the leader for the hosts of which no report has shown for 5 s that they run, and counts them as down. Their status stays `up`, because hosts that have lost only the directors must keep their routes |

**Cost.** A scrape takes a call to the leader, of at most 1 s. Without a leader, and for 5 s after an election, it counts only the committed statuses.

**Tests.** `a_host_that_has_not_joined_again_after_a_restore_counts_as_down_until_it_is_revoked`, `the_metrics_reveal_that_the_last_host_has_failed`,
`hosts_count_as_silent_only_once_no_host_reports_on_them`.
