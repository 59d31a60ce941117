# After a rollback, a renewal through a peer erased an accepted blank

**Found by** an independent tester (a model). All disks were rolled back to before a `blank` while its publisher was paused, and a new
edit renewed that publisher. It resumed without the blank.

**Cause.** The publisher compared only revisions, and the new history had passed its own. It replaced its edits before a replica
saw its checkpoint, so it retained nothing for the epoch.

**Fix.** A renewal lists the group's start IDs. The publisher ignores it unless they agree with its checkpoint.

**Cost.** Up to 64 pairs of integers in a renewal. After a rollback, such a publisher resumes only through a director.

**Test.** `a_publisher_ignores_a_renewal_from_a_history_that_lacks_its_checkpoint`.
