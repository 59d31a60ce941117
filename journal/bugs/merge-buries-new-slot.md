# A reordering moved another producer's new slot

**Found by:** An independent tester (a model). The new top slot ended below a full-size one.

**Cause:** A new slot followed its lower neighbor wherever that went.

**Fix:** It goes above every slot that was below it. If no position keeps its order, the console asks.

**Test:** The table in `web/tests/console/layout-merge.test.js`.
