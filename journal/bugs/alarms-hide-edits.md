# Alarms and warnings pushed Edits and "Take anyway" off the screen

**Found by:** An independent tester (a model).

**Showed:** By about 7,000 pixels, with most of 40 hosts absent.

**Cause:** The lists had no maximum height.

**Fix:** Each scrolls within 40% of the window.

**Test:** "a failed recording has an alarm, and many alarms do not hide the edits".
