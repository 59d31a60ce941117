# An encoder above its declared bitrate lost its keyframes

**Found by:** An independent tester (a model), in the simulator. With 40 hosts whose encoders sent 30% too much, 19% of the
keyframes were late, and pictures froze for up to 9 s.

**Cause:** A frame that does not fit the token bucket is excess, and uses only idle uplinks. Once the bucket was empty, the
keyframe, as the largest frame, never fitted.

**Fix:** After a group of pictures above the bitrate, the other frames leave room in the bucket for the next keyframe.

**Cost:** More but smaller frames are excess, so about three times as many frames are missed in that scenario.

**Test:** `keyframes_are_not_the_excess_of_an_encoder_over_its_bitrate`.
