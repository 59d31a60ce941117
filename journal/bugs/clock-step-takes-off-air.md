# A correction of the talent's clock took them off air

**Found by:** An independent tester (a model).

**Showed:** A step of one hour.

**Cause:** The length of an outage came from `Date.now()`.

**Fix:** It is the lesser of what that clock and the session clock say.

**Test:** "nothing returns to air under another invitation or the next day, but after a clock step".
