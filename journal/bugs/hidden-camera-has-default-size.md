# A recording of a 720p camera was a 360p movie

**Found by:** An independent tester (a model).

**Showed:** The camera had started hidden.

**Cause:** Black had a default size until the first picture was encoded, and a converted file declares its first size.

**Fix:** Hidden pictures set the size too.

**Test:** `talent/pipeline.test.js`.
