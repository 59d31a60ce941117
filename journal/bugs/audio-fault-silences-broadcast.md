# A crash of the browser's audio process silenced the compositor

**Found by:** An independent tester (a model).

**Showed:** Until a click.

**Cause:** Chromium suspends the context, and only a click resumed it.

**Fix:** The page tries every 500 ms.

**Test:** "the mix and the microphone return after a crash of the audio process".
