# A show file with a monitor could be applied only once

**Found by** an independent tester (a model). The second `apply` failed with "already exists".

**Cause.** The comparison dropped every monitor from the current manifest.

**Fix.** It keeps those that the file lists.

**Test.** `a_file_with_a_monitor_can_be_applied_again_and_prunes_no_other_monitor`.
