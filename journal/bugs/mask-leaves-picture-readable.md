# Dark text stayed readable under a new mask

**Found by:** An independent tester (a model). It stayed for up to 1.1 s.

**Cause:** The first masked picture was predicted, and its residual quantized to zero.

**Fix:** The stage encodes a keyframe whenever a picture hides a sample that the previous one showed.

**Cost:** More keyframes, whose rate is [limited](moving-mask-exceeds-bitrate.md).

**Test:** `the_first_picture_with_more_hidden_pixels_is_predicted_from_no_earlier_one`.
