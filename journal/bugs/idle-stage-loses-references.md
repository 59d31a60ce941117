# A masked track froze after 60 s without a frame

**Found by:** An independent tester (a model). 0 of 120 frames arrived.

**Cause:** The host ended an idle stage process, and with it the reference pictures.

**Fix:** The process lasts as long as its track.

**Cost:** Its memory.

**Test:** `a_process_keeps_its_reference_pictures_through_an_idle_hour`.
