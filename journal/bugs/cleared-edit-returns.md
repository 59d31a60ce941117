# A cleared `blank` returned for good

**Found by:** An independent tester (a model). The publisher had a direct and a proxied connection.

**Cause:** A batch of edits had only its last revision, so one that overlapped applied updates was applied whole. The ledger had
forgotten the `clear`, and put its edit back.

**Fix:** Each edit of a batch keeps its revision, and none is applied twice. A snapshot also replaces the edits that a restarted
publisher has deferred.

**Test:** `a_batch_that_overlaps_applied_updates_does_not_bring_back_a_cleared_edit`.
