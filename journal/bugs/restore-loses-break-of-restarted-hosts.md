# A restore ended a break if every host had restarted

**Found by** an independent tester (a model). About 240 audio frames aired in 10 s, although the latest backup had the break. With one running host, restarted hosts that joined before it aired 0.2 s.

**Cause.** As for [edits](restore-loses-blank-of-restarted-host.md), only a running host reported breaks, monitor subscriptions and privacy.

**Fix.** The same: they are in the manifest before any host can join.

**Test.** `a_restore_keeps_the_restrictions_of_the_latest_backup_without_any_host`.
