# A restore ended the blank of a publisher that had restarted

**Found by** an independent tester (a model). The subscriber got about 230 pictures in 10 s, although the latest backup had the accepted `blank`.

**Cause.** Only the memory of a running publisher could reinstate an edit. The restore took nothing but credentials from the latest backup.

**Fix.** The restore turns the latest backup into the report that each host would make, and the first start of the group applies those with the code of a rejoin. Applying them in the restore command was rejected: the epoch has not skipped the counters yet, so one version would name two manifests.

**Test.** `a_restore_keeps_the_restrictions_of_the_latest_backup_without_any_host` checks on 300 random histories that each restriction stays and that none is added.

**Limit.** If no backup and no running process has the edit, the group has exactly the inputs of a history without it. The confirmation therefore still asks the administrator to repeat it.
