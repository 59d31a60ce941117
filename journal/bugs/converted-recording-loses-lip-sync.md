# Each stall of the host moved recorded audio earlier

**Found by:** An independent tester (a model). After three stalls of 0.7 s, a beep was 1 s early in the converted file.

**Cause:** The frame after a stall arrived before the timeout that would have padded the pause.

**Fix:** [Outputs count samples](../audio-sample-count.md), and pad only what the whole stream lacks.

**Test:** `a_recording_has_as_many_samples_as_its_timestamps_span`.
