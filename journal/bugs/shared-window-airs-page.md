# A shared window could air the page's own sound and previews

**Found by:** An independent tester (a model).

**Showed:** Only read; a window's sound needs Windows, where nothing was run.

**Cause:** Chromium captures a window's whole application, or the system. A window or screen may also show the page, and "Share this tab instead" changed the picture without hiding it.

**Fix:** The page asks for `restrictOwnAudio`, refuses the system's sound, and otherwise stops its headphones while a window's sound is a source. It covers hidden previews while a window or screen is on air, and excludes `surfaceSwitching`.

**Test:** `talent/publishing.test.js` checks the headphones.
