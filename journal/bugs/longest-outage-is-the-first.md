# An incident's longest occurrence was its first

- **Found by** an independent tester (a model). Outages of 2 s and 9 s gave `longest_us` of 2.1 s.
- **Cause.** A record did not hold the start of a recurrence.
- **Fix.** From rules version 7 it does.
- **Test:** `the_longest_occurrence_of_an_outage_need_not_be_the_first`.
