# Notices covered "Use a camera"

**Found by:** An independent tester (a model).

**Showed:** On a narrow screen. The header also said STANDBY while no card was sending.

**Cause:** Notices overlay the picture, where those buttons are while there is none.

**Fix:** Without a picture they follow the buttons, and the header says "NOT SENDING".

**Test:** "a mute holds on every device, and a device that was offline takes nothing back".
