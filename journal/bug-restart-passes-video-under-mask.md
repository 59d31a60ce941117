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

**Still open:** Another tester (a model) masked the track of a first incarnation before its encoder connected, and 120 VP8 frames passed.
No fix was tried. Test: `known_issue_a_first_incarnation_passes_masked_frames_before_a_keyframe`.
