# A scheduled `clear` could not be brought forward

**Found by:** A review of the documents (by a model). The source stayed hidden until the first target.

**Cause:** An edit could have only one `clear`.

**Fix:** A further `clear` is valid if it precedes a scheduled one.

**Test:** `a_scheduled_clear_can_only_be_brought_forward`.
