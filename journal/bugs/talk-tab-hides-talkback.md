# The Talk tab said "nobody" during talkback

**Found by:** An independent tester (a model).

**Showed:** After a reload, a host still heard the crew, and Stop talking did not end it.

**Cause:** The tab reported only the selected microphone, and forgot the selection.

**Fix:** It lists all talkback and remembers the selection. Without one, Stop talking ends all.

**Test:** "talkback is shown and can be ended without a chosen microphone".
