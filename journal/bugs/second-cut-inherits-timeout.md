# A second cut emptied the broadcast

**Found by:** An independent tester (a model). It followed a cut that still waited for its keyframe.

**Cause:** Both timeouts ran from the first pending layout.

**Fix:** Each source has its own 2.5 s, and each dropped slot its own 100 ms. One timer that restarts would let frequent changes
keep an unsubscribed picture on air.

**Test:** "each cut has the whole timeout for its source, and a repeated layout has no more" in
`web/tests/compositor/modules.test.js`.
