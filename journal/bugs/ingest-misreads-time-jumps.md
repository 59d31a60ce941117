# Separate time jumps closed an encoder, and one reordered frame ended lip sync

**Found by:** An independent tester (a model). Both were leads.

**Cause:** The lead over real time was measured from the first frame, so six jumps of 1.9 s added up. A frame that was over 100 ms
out of order looked like a restart, and its stream stayed on a timeline of its own.

**Fix:** The lead is measured from the latest steady arrival. A stream returns to the timeline that it left if that is still in
use and its frames fit.

**Test:** `separate_forward_jumps_are_not_faster_than_real_time`,
`one_reordered_frame_does_not_separate_its_stream_from_the_others`.
