# An unused SPS put the B-frames of an output out of order

**Found by:** An independent tester (a model). With a further SPS before the one in use, 141 of 200 pictures had a wrong PTS, and black had the wrong size.

**Cause:** `AccessUnit::parse_format` took the first SPS, whose reorder depth was 0.

**Fix:** Among several, it takes the one to which the first slice refers.

**Test:** `the_format_is_that_of_the_sps_which_the_picture_uses`.
