# After a rollback, a refused clear ended a blank

**Found by** an independent tester (a model). The disks were copied while a `clear` was pending, and were rolled back after its refusal.
The track had no subscriber, and its publisher returned 7 s later. It then aired the picture.

**Cause.** The leader settled the `clear` as `indeterminate` before any host revealed the rollback. The retained blank was not
reinstated, because its record existed.

**Fix.** A retained edit is repeated under a new ID if an `indeterminate` clear from before the publisher's checkpoint has ended it.

**Cost.** The `clear` keeps its second verdict. The crew must also repeat such a `clear` if it was never refused.

**Test.** `a_clear_that_was_pending_at_a_rollback_does_not_end_a_blank_that_its_publisher_retains`.

**Second fix.** From rules version 4, that `clear` is discarded, like the edits that were still pending, so it has no second verdict and
the blank keeps its ID. Until the publisher returns, nothing shows the rollback, so the `clear` is listed as `indeterminate` for that time.
Test: `a_rollback_does_not_list_a_refused_clear_as_indeterminate`.
