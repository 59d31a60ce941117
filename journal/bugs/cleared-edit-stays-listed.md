# A subscriber kept listing a cleared edit of an idle track

**Found by:** An independent tester (a model). The edit was cleared while the publisher was down.

**Cause:** The new incarnation's log was empty, so it sent no idle segment.

**Fix:** A later incarnation sends idle segments until its first frame.

**Test:** `an_idle_track_loses_an_edit_that_ended_while_its_publisher_was_down`.
