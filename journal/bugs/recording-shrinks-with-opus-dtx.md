# Opus DTX shortened a converted recording

**Found by:** An independent tester (a model). Six pauses made the last tone 1.3 s early.

**Cause:** An output padded only pauses of over 400 ms, and those after a silent frame.

**Fix:** [Outputs count samples](../audio-sample-count.md), and pad only what the whole stream lacks.

**Test:** `a_recording_has_as_many_samples_as_its_timestamps_span`.
