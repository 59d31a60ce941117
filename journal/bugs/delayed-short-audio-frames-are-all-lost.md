# Short audio frames that waited for delayed video were all lost

**Found by:** An independent tester (a model). With Opus frames of 5 ms and video that was 1.8 s late, no audio arrived.

**Cause:** Beyond 256 waiting frames, the queue discarded the first. In a steady stream, that was every frame.

**Fix:** Up to 2,048 frames wait for their timestamps, within 64 MiB.

**Test:** `short_audio_frames_that_wait_for_their_timestamps_all_arrive`.
