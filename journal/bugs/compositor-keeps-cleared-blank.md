# The compositor applied a cleared blank to the next slide

**Found by:** An independent tester (a model).

**Showed:** At `delay_ms` of 50 or less, in 33 of 36 clears.

**Cause:** The list of edits lagged behind the frame, and a held picture kept every edit that it had ever seen listed.

**Fix:** An edit that precedes the picture applies only while it is in force.

**Test:** "a picture from after a clear loses the edit that the host still listed at its arrival".
