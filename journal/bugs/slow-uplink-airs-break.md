# A guest's queued uplink aired sound from a break

**Found by:** An independent tester (a model).

**Showed:** 100 to 130 ms of it, at 490 ms up and 10 ms down.

**Cause:** The clock took the midpoint of recent round trips.

**Fix:** It keeps bounds, and each frame states the remaining error; see [capture times](../page-capture-times.md).

**Test:** "a converted time less its error is never late, however a round trip is split".
