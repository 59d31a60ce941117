# A restore forgot the blank and break of a guest that only the latest backup had

**Found by** an independent tester (a model). It tried the [fix for restarted hosts](restore-loses-blank-of-restarted-host.md). The crew added the guest again, and 190 pictures aired.

**Cause.** The latest backup was read only for the hosts of the older manifest, by ID.

**Fix.** Its reports are kept by name, also through a second restore, and apply in the change that adds that host. A session that the older backup lacks is created anew, so the confirmation asks to repeat its edits.

**Test.** `a_guest_that_only_the_latest_backup_has_returns_blanked_private_and_in_its_break`.
