# B-frames that began late reached the decoder under an SPS without reordering

**Found by:** A review of the documents (by a model). Chromium's software decoder showed them all the same, so the loss was not
reproduced; no hardware decoder was available.

**Cause:** After 30 frames without a B-frame, the page declares `max_num_reorder_frames` = 0.

**Fix:** At the first B-frame it decodes again from the keyframe, with the original SPS.

**Test:** "B-frames that begin late in a stream are decoded with reordering, and shown once" in
`web/tests/compositor/modules.test.js`. It checks the SPS that the decoder receives.
