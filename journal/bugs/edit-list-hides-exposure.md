# The edit list made a source look hidden that was on air

**Found by:** An independent tester (a model). `exposed_hosts` omitted a publisher that was cut off and aired its own camera. The
`blank` of a removed track was listed as `accepted` under the name of a new one.

**Cause:** The list left out the publisher on purpose, and nothing marked an edit that had ended with its track.

**Fix:** `exposed_hosts` names the publisher, and hosts that lost their evidence in a restart. `unconfirmed_hosts` gives those
that may still deliver such frames, and `track_removed` marks an ended edit.

**Test:** `indeterminate_edit_names_a_publisher_that_is_cut_off_alone`,
`indeterminate_edit_names_a_subscriber_that_lost_its_evidence_in_a_restart`,
`an_edit_of_a_track_that_was_removed_and_added_again_is_marked`.
