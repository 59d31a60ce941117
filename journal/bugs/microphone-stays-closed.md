# A crash of the browser's capture service closed a device for good

**Found by:** An independent tester (a model).

**Showed:** The page said that it was not connected.

**Cause:** Only a `devicechange` event opened it again.

**Fix:** The page tries 10 times, 1 s apart.

**Test:** "the mix and the microphone return after a crash of the audio process".
