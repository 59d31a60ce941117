# `incidents --at` searched yesterday after daylight saving time ended

**Found by** an independent tester (a model). An incident of 4 s before was not found.

**Cause.** The ambiguous time took the current offset, lay in the future, and so moved back a day.

**Fix.** It is the latest past one of both readings of today and yesterday.

**Test.** `a_time_of_day_that_occurs_twice_is_its_latest_past_occurrence`.
