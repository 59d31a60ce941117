# A replaced encoder stayed off air

**Found by:** An independent tester (a model). A second encoder played for 3 s and left.

**Cause:** A replaced stream, and a replaced UDP source, were ignored for good.

**Fix:** Such a stream takes its track again once that is vacant, at a keyframe that follows the other encoder's frames.

**Failed attempt:** a pause of the host at first counted as silence of the current encoder. Another tester (a model) so brought a
replaced microphone back on air.

**Test:** "a replaced encoder resumes once its tracks are vacant" in `web/tests/encoders/mpegts-recovery.test.js`.
