# A slow uplink removed the video from a recording

**Found by:** An independent tester (a model). At 4 Mbps, keyframes of 238 kB were refused, and 0 of 600 pictures were recorded while the state was `recording`.

**Cause:** The check against the uplink preceded the one call that fed both the network and local readers.

**Fix:** Local readers get a frame first, with their own chain of predecessors. A frame that exceeds the uplink is only withheld from the network, and its encoder still gets the error.

**Test:** `a_keyframe_that_exceeds_the_uplink_reaches_the_own_readers_of_its_host`.
