# A still window never reached a distant subscriber

**Found by:** An independent tester (a model).

**Showed:** At 260 ms one way.

**Cause:** Repeated pictures were dated 150 ms back, of a deadline of 400 ms.

**Fix:** They have the current time; see [capture times](../page-capture-times.md).

**Test:** `talent/pipeline.test.js`.
