# `apply` ended edits silently

**Found by:** a review of the documents (by a model).

**How it showed:** A file that renamed a track, changed its kind or omitted it ended the track's `mask` or `blank`, with
exit status 0, while the encoder continued.

**Cause:** `apply` expresses each of these as a removal, and a removal ends edits.

**Fix:** `apply` sends `keep_edits` unless `--end-edits` is given. The state machine then refuses to remove a track that
has an uncleared edit.

**Rejected:** A check in the command: an edit does not advance the manifest's version, so a `blank` between the check
and the save would be lost.

**Cost:** Scripts that remove edited tracks need the option.

**Tests:** `a_track_with_an_uncleared_edit_is_removed_only_with_end_edits`.

## The API had the opposite default

`remove_track` and `add_track` in one request still ended a `blank` with status 200, because only `apply` sent `keep_edits`. The refusal is now the
default, and `end_edits` lifts it. Carrying edits over to a track of the same name was rejected: it guesses, and misses a rename.
Test: `a_change_ends_an_uncleared_edit_only_with_end_edits`.
