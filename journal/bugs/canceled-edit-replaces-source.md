# A canceled edit made the stage encode pictures

**Found by:** An independent tester (a model). A scheduled `blank` was cleared before its target.

**Cause:** Every `clear` closed the source gate.

**Fix:** Only one whose edit has started does.

**Test:** `an_edit_that_is_cleared_before_its_target_replaces_no_source_frame`.
