# The output turned black just after the clear of a mask

**Found by:** An independent tester (a model). A picture within 50 ms of the `clear` was replaced with black for as long as it stood still.

**Cause:** The list of edits in force lags by 50 ms, and the output took the ended mask for a later edit.

**Fix:** An edit whose target precedes the picture counts only if it is still listed 300 ms after that picture. Ignoring such edits for good would keep a picture on air against a `blank` that its publisher has missed.

**Test:** `an_edit_before_a_picture_hides_it_only_once_its_report_is_current`.
