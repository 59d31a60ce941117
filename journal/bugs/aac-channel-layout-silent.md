# AAC with its channel layout in the stream was silent on the page

**Found by:** An independent tester (a model). ffmpeg sends 2.1 and quad that way.

**Cause:** `channel_configuration` 0 was passed as the channel count.

**Fix:** The decoder is configured with 2 and takes the layout from the frame.

**Test:** "AAC with the channel layout quad in its frames is in the mix" in `web/tests/compositor/audio.test.js`.

**A wrong suspicion:** A tone in all four channels of quad measured +3 dB on the page, where the sum gives +6 dB. ffmpeg 5.1 decodes the same
stream to +3 dB, because its encoder lowers the back channels by 7.7 dB. The test now expects ffmpeg's own result within 0.5 dB.
