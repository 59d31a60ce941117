# A replaced encoder evicted a slide show

**Found by:** A review of the code. A UDP encoder took its track back 1.5 s after each slide of a `/v1/publish` client.

**Cause:** Any source that was silent for 1.5 s counted as stopped.

**Fix:** A client that has sent pictures keeps its track until it disconnects. Its socket is local, so a crash closes it.

**Cost:** a client that hangs keeps its track against a replaced encoder.

**Test:** "a replaced encoder does not evict a slide show" in `web/tests/encoders/mpegts-recovery.test.js`.
