# A new subscriber of a masked slide show missed the next slide

**Found by:** An independent tester (a model). The slide after a change of rendition was no keyframe.

**Cause:** Asking the encoder, which could not hear it, cleared the need for a keyframe of the stage.

**Fix:** The need passes to the stage, and only a sent keyframe ends it.

**Test:** `the_next_slide_of_an_encoder_that_hears_no_request_is_a_keyframe_for_a_new_subscriber`.
