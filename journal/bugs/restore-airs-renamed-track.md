# A restore put a blanked source on air if its track had been renamed

**Found by:** An independent tester (a model). After the backup, `camera` became `face` and was blanked. After the restore, the encoder
reconnected to `camera` and delivered 148 pictures in 6 s. A review of the code had suspected the same for a track that changes its kind.

**Cause:** Retained edits waited for a track with their name, while ingest took the restore for a rename and moved the stream. A track
with that name and another kind consumed the edits without applying them.

**Fix:** A host also reports its tracks without edits. The edits of a lost track are copied to each track of their kind that the restored
manifest has and the host no longer had. Edits wait while their name belongs to another kind.

**Cost:** If several such tracks return, all are hidden until the crew clears them. The host's `Hello` has one more field.

**Test:** `a_restore_that_undoes_a_rename_keeps_the_blank_on_the_earlier_name`, `a_retained_blank_waits_while_its_track_has_another_kind`.

The same tester found that a track which was added again in an equivalent spelling got no retained edit. Names are now compared folded.
Test: `a_retained_blank_returns_with_its_track_in_another_spelling`.
