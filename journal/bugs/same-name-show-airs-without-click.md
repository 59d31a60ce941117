# An old tab went on air in a new session of the same name

**Found by:** An independent tester (a model).

**Showed:** Within 10 minutes of a rehearsal.

**Cause:** The page compared names.

**Fix:** It compares a hash of the invitation.

**Test:** "nothing returns to air under another invitation or the next day, but after a clock step".
