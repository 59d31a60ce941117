# Leading pictures after a `clear` were predicted from blanked ones

**Found by:** A review of the code (by a model), and reproduced in a test of the publisher.

**Cause:** Video that the stage cannot decode passed again from the first keyframe after an edit. In H.265 and MPEG-2, frames that follow
a keyframe and precede it in time may be predicted from the previous group, so they carry what has changed in the hidden pictures.

**Fix:** After an edited group, frames with a timestamp before the keyframe's are withheld. H.264 is not affected: its source passes again
only at an IDR picture, never at the recovery point of an open GOP.

**Test:** `a_leading_picture_that_may_refer_to_a_blanked_group_is_withheld`.
