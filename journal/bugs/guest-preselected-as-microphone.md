# A waiting guest was preselected as the crew's microphone

**Found by:** An independent tester (a model).

**Showed:** Talk to everyone sent the guest's voice to all hosts.

**Cause:** Any single audio track outside the show was preselected.

**Fix:** Not if its host has a video track or a place in a scene. A guest with only a voice, in no scene, still cannot be told from the crew.

**Test:** "a waiting guest's voice is never taken for the crew's microphone".
