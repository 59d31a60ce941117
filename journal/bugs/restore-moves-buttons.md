# A Restore wrapped the track's name and moved the buttons

**Found by:** An independent tester (a model).

**Showed:** For the 3 s of the input delay. A cleared mask stayed that long without a word, and an old error stayed.

**Cause:** The row had no room for a time of day.

**Fix:** Both show the remaining seconds, and a later end has its own line. Trying an action again removes its error.

**Test:** "the last seconds of a blank are counted, and move no button".
