# A mask squeezed a picture with non-square pixels

**Found by:** An independent tester (a model). A 16:9 picture showed as 4:3.

**Cause:** The stage did not copy the sample aspect ratio.

**Fix:** Each output carries it.

**Test:** `outputs_keep_the_sample_aspect_ratio`.
