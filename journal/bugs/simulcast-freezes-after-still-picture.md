# A simulcast rendition froze after 2 s without a picture

**Found by:** An independent tester (a model). After a pause of 2.5 s, 75 of 555 pictures arrived.

**Cause:** The source's next frame gave the rendition to the stage, and the rendition's own frame took it back without references.

**Fix:** A pause that an encoder shares with the source does not count against it. An encoder takes a stream from a working stage only at a keyframe.

**Test:** `the_encoder_of_a_rendition_keeps_it_through_a_pause_that_it_shares_with_the_source`.
