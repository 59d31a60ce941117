# A second swap undid the first

**Found by:** An independent tester (a model).

**Showed:** Two producers swapped the same seats 1.2 s apart.

**Cause:** Cast displays no seats, yet a change counted as seen after 400 ms.

**Fix:** A swap asks if someone else has changed either host's seat in the last minute.

**Test:** "a swap is a seat change, and talkback is none".
