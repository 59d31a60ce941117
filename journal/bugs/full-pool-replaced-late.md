# A session with four pool machines got a replacement after 31 s

**Found by:** an independent tester (a model).

**How it showed:** With two machines, the replacement took 3.5 s.

**Cause:** The failed machine counted against the limit of four until its timeout of 30 s.

**Fix:** At the limit, it is removed after 3 s if another machine is available.

**Test:** `at_the_limit_a_failed_machine_is_removed_once_another_can_replace_it`.
