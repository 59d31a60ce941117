# A take discarded a colleague's layout without a question

**Found by:** An independent tester (a model).

**Showed:** A layout or subscription that another producer had saved 0.7 s or more before a take was lost.

**Cause:** A change counted as seen 400 ms after it reached the tab, although Show displays neither.

**Fix:** The take reads the history, and asks about each layout and subscription that others have saved since the tab opened and since that host's last take.

**Test:** "a take asks about a layout that was saved earlier, since its tab shows none", and `console/modules.test.js`.
