# `gap` was set without a loss, and missing after one

**Found by:** An independent tester (a model). A second encoder set `gap` on most frames, and a changed rendition list
set it on the source. Frames lost in a pause, at a reconnection or while the track was removed set none.

**Cause:** `gap` meant a skipped sequence number, but all renditions draw from one counter, and a frame that was refused
early drew none.

**Fix:** The publisher records the sequence numbers that belong to each stream, sent or not. Each frame names its
predecessor, or none after an unnumbered loss. Subscribers and readers compare that with their last frame.

**Other options:** A counter for each stream gives no common order for a change of rendition. A separate header field
cost a byte for each frame; it now shares the frame type's byte.

**Cost:** The frame header changes. Sequence numbers may skip without `gap`. With B-frames, a stream of the stage flags
a missing picture up to a few pictures early or late.

**Test:** `gap_is_exact_no_picture_repeats_and_the_stage_decodes_across_no_loss`,
`a_change_of_the_rendition_list_sets_no_gap_on_the_source`.
