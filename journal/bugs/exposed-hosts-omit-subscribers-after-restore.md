# After a restore, `exposed_hosts` omitted the subscribers that aired the picture

**Found by** an independent tester (a model). The backup preceded all joins. A `blank` before the confirmation named only the publisher, while three subscribers delivered 85 frames each without it.

**Cause.** Receivers came from fences, which exist only for hosts that had joined in the restored state.

**Fix.** Until the confirmation every performer is exposed and unconfirmed, from rules version 7 on. A host that the lost changes added has no name in the restored state; the confirmation covers it.

**Test.** `an_edit_before_the_confirmation_exposes_the_hosts_that_joined_after_the_backup`. An older test expected only the publisher, which was this bug, and now expects both hosts.

**A wrong first fix** also called the hosts of earlier edits unconfirmed, although the lost processes have those edits. The tests of stored data caught it.
