# AAC with its channel layout in the stream was silent on the page

**Found by:** An independent tester (a model). ffmpeg sends 2.1 and quad that way.

**Cause:** `channel_configuration` 0 was passed as the channel count.

**Fix:** The decoder is configured with 2 and takes the layout from the frame.

**Test:** "AAC with the channel layout quad in its frames is in the mix" in `web/tests/compositor/audio.test.js`.
