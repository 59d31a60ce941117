# One timestamp far ahead delayed a next-frame `blank`

**Found by:** An independent tester (a model), as a lead. After one frame that led by 9.9 s, every frame of the next 9.9 s kept its
payload, although the `blank` was `accepted`.

**Cause:** A next-frame edit must start after the greatest timestamp that was sent, or that frame would lack it. The later frames
preceded that target.

**Fix:** The publisher withholds each frame that was captured after the command and precedes its target, with `frame_withheld`.
This holds for `blank`, `mute`, `mask` and `crop`. A frame is exempt if it is submitted within 400 ms of the command and is within
400 ms of the target, as B-frames are.

**Other options:** Applying the edit to those frames would be early. A lower limit on the lead would refuse ingest's timestamps,
which lead by up to 3 s.

**Cost:** The track has no frames until the target.

**Test:** `a_timestamp_far_ahead_exposes_no_frame_after_a_next_frame_blank`,
`a_next_frame_blank_withholds_no_b_frame_of_an_encoder_that_leads`.

**Regression.** An independent tester (a model) found that a moving mask then withheld half the pictures of 5 frames/s with B-frames,
which are reordered by 800 ms. An H.264 B-frame is now exempt for 2 s, until any frame has been withheld for that target.
Test: `a_next_frame_blank_withholds_slow_b_frames_only_after_a_p_frame_before_its_target`.
