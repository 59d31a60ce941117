# Return to air ended a colleague's new break

**Found by:** An independent tester (a model).

**Showed:** A click just after the new break started.

**Cause:** The action compared nothing.

**Fix:** It asks if the break has just changed, or someone else has started one in the last 10 s.

**Test:** "Return to air asks about a break that starts at the same time".
