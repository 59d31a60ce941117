# An AAC recording gained 190 ms at each pause

**Found by:** An independent tester (a model). With a noise gate before ffmpeg's AAC encoder, the converted file was 4 s late after 5 minutes.

**Cause:** The timestamps stepped forward in each pause and back in the next passage. The output filled the first step with frames, and removed none for the second.

**Fix:** [Outputs count samples](../audio-sample-count.md), and pad only what the whole stream lacks.

**Test:** `a_recording_has_as_many_samples_as_its_timestamps_span`.
