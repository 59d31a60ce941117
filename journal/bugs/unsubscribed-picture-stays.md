# An unsubscribed source's picture stayed on air under a blank

**Found by:** An independent tester (a model). Its slot was dropped and restored within 100 ms, or within one stall of the page.

**Cause:** The slot kept its bitmap after its worker had ended, and was then reused.

**Fix:** A slot without its worker loses its picture, unless it is about to go.

**Test:** "a slot that returns without its subscription does not bring back its picture" in
`web/tests/compositor/modules.test.js`.
