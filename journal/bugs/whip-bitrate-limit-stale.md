# A browser kept the bitrate limit of its offer

**Found by:** An independent tester (a model). Chromium sent 1.34 Mbps on a track that was lowered to 400 kbps.

**Cause:** The REMB value was computed once.

**Fix:** Each REMB reads the manifest.

**Remains:** REMB is one limit for the connection, which Chromium divides equally between video tracks of different bitrates.

**Failed attempt:** `b=AS` on each media line. Chromium applies it to the whole connection: tracks of 1.5 Mbps and 300 kbps got 88 and
77 kbps.

**Test:** "Chromium keeps to the declared bitrate" in `web/tests/encoders/whip.test.js`.
