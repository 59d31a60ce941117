# A draft label landed on another source

**Found by:** An independent tester (a model). A take had put another source into the slot.

**Cause:** Fields merged independently.

**Fix:** A changed label, crop or chroma key conflicts with another producer's change of the source.

**Test:** "a draft label goes to another producer's new source only after a question" in
`web/tests/console/stale-input.test.js`.
