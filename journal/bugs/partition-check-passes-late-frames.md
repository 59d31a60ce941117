# The partition check passed exceeded time limits as inconclusive

**Found by:** A review of the tests. A frame of 632 ms passed after a stall of 50 ms.

**Cause:** Any stall within 2 s added 2 s to every limit, also to a frame's age, and the remainder was reported as `todo`. No amount of stalls failed the test.

**Fix:** A stall extends only the limits that it overlaps, by its duration. The 2 s of a repair count from its end, and never for a frame's age.
Every other excess fails, and so do stalls of over a tenth of the run. `PARTITIONS_STRICT` is gone.

**Test:** `web/tests/partitions/stalls.test.js`.
