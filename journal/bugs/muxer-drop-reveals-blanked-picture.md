# A drop at a variable frame rate revealed a blanked picture

**Found by:** An independent tester (a model). The camera skipped one picture, and the muxer later dropped 16 under a `blank`. After the `clear`, 85 pictures showed what only blanked ones had shown.

**Cause:** At a variable frame rate, a pause and a drop in which `frame_num` wraps are the same bytes, so the host took each for a pause. The stage then predicted from a blanked picture.

**Fix:** Ingest marks each such interval with the age of the oldest reference picture. If an edit has touched the group of pictures, the publisher treats the interval as a loss once an edit of those references has ended.

**Other option:** A loss at each such interval under an edit would stop a masked screen share at every pause.

**Cost:** If such a source paused under an edit, it returns from the `clear` at its next keyframe.

**Test:** `a_pause_that_may_be_a_loss_of_edited_pictures_ends_their_group_at_the_clear`, `a_drop_that_wraps_frame_num_at_a_variable_frame_rate_names_the_stale_references`.
