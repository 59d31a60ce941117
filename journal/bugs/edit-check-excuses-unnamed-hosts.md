# The P4 check excused hosts that the verdict did not name

**Found by:** A review of the documents (by a model). A failed, removed or superseded host could lack any `indeterminate` edit.

**Cause:** Runs with processes did not record `exposed_hosts`, and the check read it only for frames after the verdict.

**Fix:** Both engines record the names, and every exception needs one.

**Test:** `an_indeterminate_verdict_binds_the_earlier_frames_of_survivors_only`, `an_accepted_edit_binds_a_superseded_process`.
