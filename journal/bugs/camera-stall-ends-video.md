# One stall took a virtual camera off air

**Found by:** An independent tester (a model).

**Showed:** All later frames were refused as late.

**Cause:** Its timestamps count frames, and the offset could rise only by 100 ppm.

**Fix:** After 1 s of late frames the offset is raised, and the shift is stated as the timestamps' error.

**Test:** "timestamps that omit a stall are remapped, and the shift is stated as their error".
