# A crash of the browser undid Mute and Hide

**Found by:** An independent tester (a model).

**Showed:** 20 s after the clicks.

**Cause:** Chromium limits the rate at which it saves `localStorage`, and the page wrote there every 400 ms.

**Fix:** The host saves both, and the periodic write is gone; see [the page's state](../page-state.md).

**Test:** "a mute holds on every device, and a device that was offline takes nothing back".
