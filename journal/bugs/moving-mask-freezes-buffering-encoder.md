# A moving mask froze the track of a buffering encoder

**Found by:** An independent tester (a model). 15 of 270 pictures arrived.

**Cause:** The publisher withheld each frame with any `clear` between its capture and its delayed timestamp.

**Fix:** The stage applies such masks and crops instead. A gain that another gain has replaced withholds nothing, so
that a fade stays audible.

**Test:** `a_delayed_picture_keeps_a_cleared_mask_instead_of_being_withheld`, `a_fade_withholds_no_delayed_frame`.
