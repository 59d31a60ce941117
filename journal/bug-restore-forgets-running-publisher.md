# After a restore, an edit was accepted while a forgotten process still published

**Found by** an independent tester (a model). The backup was from between two shows. A publisher and its subscriber did not reach
the restored group, and a spare machine took the publisher's name. Its `blank` was `accepted`, while the subscriber delivered 73
unedited frames in 3 s.

**Cause.** An epoch fenced only the incarnations that were joined in the backup.

**Fix.** It assumes an unknown process of every other invited host, as a publisher and as a receiver. The host's next join with the
same invitation counts as the end of that process. After a new invitation, only the crew can confirm it.

**Cost and limits.** For 12 s after such a join, the host's edits can be `indeterminate`. A spare that uses the old invitation is
taken for the same machine: the backup holds nothing that tells them apart, and assuming otherwise would make every edit
`indeterminate` after each restore between shows.

**Test.** `hosts_that_may_have_joined_after_the_backup_are_exposed_if_a_spare_replaces_their_publisher`.
