# A tightly drawn mask left its object's rim visible

**Found by:** An independent tester (a model).

**Showed:** Edges were up to 3 of 180 pixels inside the object.

**Cause:** A blurred edge seems to end about 0.75 preview pixels early, and a stage that is behind shrinks the preview to a quarter.

**Fix:** The editor widens the drag by that much, in the current preview's pixels, and outlines the result. With previews 180, 90, 46 and 44 pixels wide, edges were then off by at most 0.7, 0.7, 1.2 and 1.6 of 180.

**Test:** `console/mask-editor.test.js`, whose tolerance is 2 pixels again.
