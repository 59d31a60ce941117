# The built-in decoder refused valid green pixels

**Found by:** An independent tester (a model). With 8 rows of Y = Cb = Cr = 0, none of 120 masked pictures arrived.

**Cause:** `rust_h264` does not count macroblocks, so the stage took each such pixel for a missing one.

**Fix:** A picture with new such pixels is decoded a second time, with the lowest chroma quantizer offset and neutral references. Coded macroblocks then get another color, and missing ones stay zero.

**Cost:** Such a picture takes at least twice the time. The stand-in references fail for some B-pyramids, and 1,024 references after an IDR picture. Green that first appears there still counts as damage until the next IDR picture.

**Test:** `pixels_that_are_zero_in_all_planes_are_no_missing_macroblocks`.
