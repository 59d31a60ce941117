# A still tab sometimes never went on air

**Found by:** An independent tester (a model).

**Showed:** On a busy computer.

**Cause:** Its only frames came before the worker read, and nothing requested another.

**Fix:** A shared display has a minimum of 10 frames/s.

**Test:** `talent/pipeline.test.js`.
