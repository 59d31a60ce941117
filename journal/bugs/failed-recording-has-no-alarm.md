# A failed recording had no alarm on Show

**Found by:** An independent tester (a model).

**Showed:** The session's health was critical.

**Cause:** Only the Record tab read the recordings.

**Fix:** Show reads them too.

**Test:** "a failed recording has an alarm, and many alarms do not hide the edits".
