# The page sent 23 Mbps on a track of 3 Mbps

**Found by:** An independent tester (a model).

**Showed:** While it shared scrolling text.

**Cause:** Chromium's encoder skips no picture at its lowest quality.

**Fix:** The page skips pictures while its output is 250 ms ahead of the bitrate, and says so.

**Test:** "pictures are skipped to keep the bitrate, and only then".
