# A frozen page aired a picture from under a cleared blank

**Found by:** An independent tester (a model).

**Showed:** After a pause of its renderer or GPU process.

**Cause:** A repeated picture was dated 150 ms back, whatever its age.

**Fix:** The browser captures a still display again, and a repeat states its true age; see [capture times](../page-capture-times.md).

**Test:** `talent/pipeline.test.js`.
