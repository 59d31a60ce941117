# A drag undid another producer's resize

**Found by:** An independent tester (a model). The resize arrived between the press and the first move.

**Cause:** The draft took in the resize, and the drag then wrote the size of its press.

**Fix:** The draft takes in nothing during a drag, so the two regions conflict.

**Test:** "a drag does not undo a resize that arrives between its press and its first move" in
`web/tests/console/stale-input.test.js`.
