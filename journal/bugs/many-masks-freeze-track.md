# Thousands of masks froze a track

**Found by:** An independent tester (a model). 8,000 masks left 2 to 5 frames a second.

**Cause:** The stage filled each mask separately.

**Fix:** A sweep over the rows computes the union, and each sample is filled once. 8,000 masks now leave 30 frames a
second.

**Test:** `thousands_of_masks_hide_each_of_their_samples_exactly_once`.
