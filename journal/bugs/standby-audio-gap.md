# A cut to a standby voice left 0.3 s of silence

**Found by:** An independent tester (a model). It happened at every such cut.

**Cause:** Standby audio was not read, and a frame is due only `delay_ms` after it arrives.

**Fix:** Standby audio is decoded and buffered; the mixer sums only the other tracks.

**Cost:** a decoder and 2 MiB for each standby voice.

**Test:** "a standby voice enters the mix with the samples that arrived before the cut" in `web/tests/compositor/audio.test.js`.
