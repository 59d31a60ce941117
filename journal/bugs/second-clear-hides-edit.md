# Two clears of one edit hid another edit

- **Found by** an independent tester (a model), in a review of an earlier fix. `apply` ended a blank without `--end-edits`.
- **Cause.** The check counted the clears that were due, not the edits that they ended.
- **Fix.** It counts distinct edits.
- **Test:** `two_clears_of_one_edit_do_not_hide_another_edit`.
