# The compositor requested a keyframe only once

**Found by:** An independent tester (a model). A slot stayed empty with an encoder that sends keyframes only on request.

**Cause:** The request was repeated only after a decoded keyframe, and the answer had been discarded.

**Fix:** It is repeated once a second while frames arrive that cannot be decoded.

**Test:** "an unanswered keyframe request is repeated once a second" in `web/tests/compositor/modules.test.js`.
