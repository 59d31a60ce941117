# An older process took a live host off air

**Found by:** an independent tester (a model).

**How it showed:** A process retried without a connection while a newer one with its key was on air for 125 s. When the connection returned, the newer one exited. By reading, a dead process's join that is committed late did the same.

**Cause:** A first join stated no start, because the process did not know the session time, so it was always admitted. The fenced process could object only within 120 s of its own join.

**Fix:** Each join states the age of its process. The replica subtracts it from the time at which it accepted the connection. Subtracting it from the time of arrival would make a `Hello` that waited at a paused replica look new. Starts within 2 s of each other are still ordered by the second join. So are those on both sides of a start of the group, whose clock may lack the outage; another tester found that the first version ended a restarted host there.

**Cost:** the older process also exits if the newer one has crashed without leaving; a restart then joins.

**Test:** `a_first_join_does_not_replace_a_process_that_started_clearly_later`.
