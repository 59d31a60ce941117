
## The API had the opposite default

`remove_track` and `add_track` in one request still ended a `blank` with status 200, because only `apply` sent `keep_edits`. The refusal is now the
default, and `end_edits` lifts it. Carrying edits over to a track of the same name was rejected: it guesses, and misses a rename.
Test: `a_change_ends_an_uncleared_edit_only_with_end_edits`.
