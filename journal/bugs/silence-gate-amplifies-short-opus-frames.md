# The silence gate turned room noise into loud bursts

**Found by:** An independent tester (a model). Noise at -49 dBFS in Opus frames of 2.5 ms decoded to -6 dBFS.

**Cause:** CELT predicts each band's energy from the previous frame, most strongly for short frames. The loop soon held only frames that were 200 ms apart.

**Fix:** Opus frames of under 10 ms count as silent only without noise, so no reader gets them out of order. A loop of 10 ms frames has only consecutive ones.

**Failed attempt:** A loop of consecutive 2.5 ms frames still peaked at -15 dBFS, because each sent frame interrupts it. It also did nothing for pages, which decode the sent frames themselves.

**Cost:** Such an encoder uses its full bitrate during room noise.

**Test:** `opus_frames_of_under_10_ms_are_silent_only_without_noise`, `the_repeated_noise_of_10_ms_opus_frames_has_only_consecutive_ones`.
