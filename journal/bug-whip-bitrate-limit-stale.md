# A browser kept the bitrate limit of its offer

**Found by:** An independent tester (a model). Chromium sent 1.34 Mbps on a track that was lowered to 400 kbps.

**Cause:** The REMB value was computed once.

**Fix:** Each REMB reads the manifest.

**Remains:** REMB is one limit for the connection, which Chromium divides equally between video tracks of different bitrates.

**Test:** "Chromium keeps to the declared bitrate" in `web/tests/encoders/whip.test.js`.
