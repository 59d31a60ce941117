# A dropped IDR picture revealed a blanked one

**Found by:** An independent tester (a model).

**Showed:** After a group of 113 pictures, a client dropped the IDR picture under a `blank`. After the `clear`, 75 pictures showed blanked content.

**Cause:** `frame_num` continued by chance, and the gap was too short for a wrap.

**Fix:** A gap in a constant frame rate counts as a possible loss if it has room for an IDR picture and the references that `frame_num` counts. A variable frame rate stays open.

**Test:** `a_dropped_idr_picture_at_which_frame_num_continues_names_the_stale_references`.
