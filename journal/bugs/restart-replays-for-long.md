# A restart took 18 s after 5,100 changes

**Found by** an independent tester (a model).

**Cause.** Snapshots depended on the size of the log, not on the time to apply it, and every start replays the log.

**Fix.** A replica measures the time that it spends applying entries. It writes a snapshot once that reaches 1 s and twice the time that the last
snapshot took. The same restart took 3.3 s on a loaded machine. A compaction also no longer skips its purge if the snapshot takes over 10 s.

**Cost.** More snapshots: under sustained writes, up to half of the time spent applying, on another thread. The first start after the upgrade
still replays the old log.

**Test.** `a_few_entries_that_are_slow_to_apply_cause_a_snapshot`.
