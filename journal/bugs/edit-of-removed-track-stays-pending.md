# An edit of a removed track never got a verdict

**Found by:** An independent tester (a model). The track was removed while its restarted publisher deferred the edit.

**Cause:** The publisher dropped decisions with their track, and snapshots omitted such edits.

**Fix:** It repeats those decisions until their verdict, and refuses an edit that it had not decided.

**Test:** `each_edit_of_a_removed_track_has_a_decision_until_its_verdict_is_committed`,
`the_publisher_of_a_removed_track_gets_its_pending_edit_and_the_verdict`; the stored schedule `edits-of-track-added-again-1`.
