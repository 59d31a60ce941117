# An exit dropped the end of a recording on a slow disk

**Found by:** A review of the code (by a model).

**Cause:** The process waited 10 s for its queues, which hold up to 32 MiB each.

**Fix:** It waits for as long as the disk takes a chunk within each 10 s.

**Test:** `an_exit_waits_for_a_slow_disk_but_not_for_a_hung_one`.
