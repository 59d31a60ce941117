# Converted audio gained 16 ms at each pause

**Found by:** An independent tester (a model). After a change from AAC to Opus, 30 pauses made a recording 480 ms late.

**Cause:** Each omitted stretch restarted the converter, whose first frame overlapped the padding.

**Fix:** [Outputs count samples](../audio-sample-count.md), and pad only what the whole stream lacks. Repeated noise passes through the converter, which therefore continues.

**Test:** `a_recording_has_as_many_samples_as_its_timestamps_span`.
