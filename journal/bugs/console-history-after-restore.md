# The History tab was wrong after a restore

**Found by:** An independent tester (a model). An open tab listed a lost change, and a new tab omitted the surviving ones.

**Cause:** The console kept its entries, and computed `after_version` as if versions were consecutive.

**Fix:** It extends its list only if the directors still list its last entry, and otherwise reads the latest 100.

**Test:** "History drops an entry that a restore has lost" in `web/tests/console/stale-input.test.js`.
