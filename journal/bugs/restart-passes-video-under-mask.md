# After a restart of its publisher, VP8 passed a mask until its next keyframe

**Found by:** An independent tester (a model). The subscriber got 208 of the encoder's own frames under a full-frame `mask`.

**Cause:** Only a keyframe has a signature, and the new process had seen none, so the frames counted as synthetic.

**Fix:** A publisher that has joined again treats the frames before a connection's first keyframe as video that it cannot decode, and asks
for a keyframe. Frames that are a header with padding are exempt, and so is a connection that has flagged no keyframe in 15 s.

**Failed attempt:** Exempting each frame that ends in a repeated pattern let one real VP8 frame of 208 pass.

**Other options:** A VP8 inter frame has too few fixed bits: one in 32 frames with a little-endian counter would match. Applying the rule
to a host's first incarnation would stop test sources that flag no keyframe.

**Cost:** Test frames with random filler wait for their next keyframe under a mask after a restart.

**Test:** `a_restarted_publisher_withholds_masked_frames_until_a_keyframe_shows_their_format`.

## A first incarnation

**Found by:** Another tester (a model). The track was masked before its encoder connected between two keyframes, and 120 VP8 frames passed.

**Cause:** The rule above holds only after a restart.

**Fix:** One inter frame has too few fixed bits to prove its format, but one frame that lacks them disproves it. A connection therefore counts as
encoded video while *each* of its payloads has the syntax of an inter frame of VP8, VP9, AV1, length-prefixed H.264 or H.265, or a block of
Matroska, FLV or IVF. This needs no timeout. At first only VP8 counted inside IVF, and a tester (a model) passed VP9 and AV1 that way.

**Rejected:** Applying the rule of a restart to every connection, or to each that opens under a mask. Both withhold random filler without keyframes for 15 s.

**Cost:** By estimate, 3% of the connections whose first bytes are random, and that start under a mask without a keyframe, lose their first frame.
A test source without keyframes whose constant header is that of VP9 or a Matroska block counts as video.

**Test:** `a_first_incarnation_withholds_masked_inter_frames_before_a_keyframe`, `real_inter_frames_pass_only_until_a_mask`,
`random_filler_passes_a_mask_without_any_keyframe`.
