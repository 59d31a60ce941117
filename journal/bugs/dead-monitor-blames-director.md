# The console blamed the director for a dead monitor

**Found by:** An independent tester (a model).

**Showed:** After `trackmesh monitor` was killed.

**Cause:** Every failed request had that text.

**Fix:** The page probes the monitor's `/healthz` first.

**Test:** `console/mask-editor.test.js`.
