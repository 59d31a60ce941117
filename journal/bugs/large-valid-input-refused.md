# Large valid input was refused

**Found by:** an independent tester (a model).

**How it showed:** `diff` refused a 9.4 MB file that `export` had written. A valid change of 3.3 MB got 503 at every
attempt.

**Cause:** Show files had the limit of a request. The stored form of a change names each default field, so it exceeded
the 16 MiB of a log entry.

**Fix:** Show files may have 512 MiB, and the client omits default values. A log entry holds every change within the
request limits, and a change above them gets 422 before the log.

**Cost:** Such a change takes up to about 40 MB of log.

**Tests:** `a_show_file_may_exceed_the_limit_of_a_request`, `a_change_of_nearly_the_greatest_cost_is_saved`.
