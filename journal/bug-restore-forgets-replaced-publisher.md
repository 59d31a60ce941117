# After a restore, a spare ended the fence of the process that it had replaced

**Found by:** An independent tester (a model). The backup preceded all joins. A publisher and its subscriber were partitioned, a spare
replaced the publisher, and the directors were restored. A `blank` was then `accepted` while the subscriber delivered 73 frames without it.

**Cause:** An epoch assumes one unknown process for each host, and the spare's signed checkpoint counted as proof that it was that one.

**Fix:** The snapshot after a join says whether another process of the host may still run, and the host repeats that when it joins again.
If its earlier join is lost, the epoch's fence is then kept for the other process.

**Other option:** A gap in the incarnations shows a lost join too, but so does every plain restart since the backup.

**Cost:** Those edits are `indeterminate` until `edit confirm-stopped`, also if the other process exited before the restore. The control
protocol has two more fields.

**Limit:** If the replaced process returns first, its join and the restored state are exactly those of a history without the spare. Its
edits are then `accepted` until the spare reaches a director: the replacement is one of the changes that the restore has lost.

**Test:** `a_spare_that_joins_again_after_a_restore_keeps_the_fence_of_the_process_that_it_replaced`,
`a_host_retains_that_another_process_may_have_run_at_its_join`.
