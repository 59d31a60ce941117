# A marker on each NAL unit truncated WHIP pictures

**Found by:** An independent tester (a model). Only the first of four slices was published, and an SEI set `gap` on every picture.

**Cause:** Everything up to an RTP marker counted as a picture.

**Fix:** Units without a slice join the next picture. The first picture waits up to 50 ms for further slices. Once a slice has
followed a marker, each picture waits for the next one.

**Cost:** one frame of delay for such encoders. One slice after a picture with several waits like the first picture, because the encoder may have started to split
them.

An encoder that went from one slice to several with markers still truncated one picture. Only parsing all its macroblocks, or delaying every picture, can tell,
so every picture now waits 2 ms. An encoder that leaves more between two slices of its first split picture still truncates that one, followed by a reported loss.

**Test:** `nal_units_with_their_own_markers_are_joined_into_whole_pictures`, `an_encoder_may_start_to_mark_each_slice_in_mid_stream`,
`the_first_picture_with_several_marked_slices_is_whole`.
