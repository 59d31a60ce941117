# A rotated WHIP picture aired sideways, so a mask covered another region

**Found by:** An independent tester (a model). Chromium sent frames with a rotation of 90 degrees.

**Cause:** The answer accepted `urn:3gpp:video-orientation`, which frames cannot carry.

**Fix:** The answer declines it, which obliges the sender to rotate the pixels.

**Cost:** Chromium then sends nothing for a `VideoFrame` to which a page gave a rotation. The host reports the stream without
frames. No phone was tested.

**Test:** `the_answer_leaves_the_rotation_of_pictures_to_the_encoder`.
