# Stop talking deleted a standby subscription

**Found by:** An independent tester (a model).

**Showed:** The host had had the track on standby before the talkback.

**Cause:** The manifest has one subscription for each host and track, and Stop removed it.

**Fix:** The console restores it, from the last 100 changes or else from the current scene.

**Test:** "talkback gives back the standby subscription that it replaced".
