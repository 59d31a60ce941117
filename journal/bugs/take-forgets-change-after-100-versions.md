# A take discarded a colleague's layout after 100 more versions

**Found by:** An independent tester (a model).

**Showed:** After 50 uses of talkback, or a reload of the console, the take asked no question.

**Cause:** The tab kept only the last 100 changes, and ignored those from before it opened.

**Fix:** It reads all that the directors retain, and keeps of older changes the last one of each layout, subscription and take. One from before the tab counts if another token saved it, and its host shows a scene.

**Cost:** A console reads up to 4,096 changes when it opens.

**Test:** "a take conflicts with what others have saved since the last take, and with nothing else".
