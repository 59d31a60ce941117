# A marker on each NAL unit truncated WHIP pictures

**Found by:** An independent tester (a model). Only the first of four slices was published, and an SEI set `gap` on every picture.

**Cause:** Everything up to an RTP marker counted as a picture.

**Fix:** Units without a slice join the next picture. The first picture waits up to 50 ms for further slices. Once a slice has
followed a marker, each picture waits for the next one.

**Cost:** one frame of delay for such encoders. One that starts to split pictures later still has one truncated picture, followed
by a reported loss.

**Test:** `nal_units_with_their_own_markers_are_joined_into_whole_pictures`.
