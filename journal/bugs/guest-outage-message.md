# A guest's outage had advice for a host

**Found by:** An independent tester (a model).

**Showed:** English text in the show's frame, advice to open an invitation file, and "Connecting…" without end.

**Cause:** Guests and hosts shared one text, and the embedded compositor showed its own error.

**Fix:** A guest gets one message in their language, the frame is hidden, and the header says "NO CONNECTION".

**Test:** `talent/guest.test.js`.
