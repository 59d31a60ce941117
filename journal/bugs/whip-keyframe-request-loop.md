# One keyframe request froze a browser's screen share again and again

**Found by:** An independent tester (a model). Chromium fell from 5 to 0.5 frames/s. With audio, the request put a hole of 700 ms
into its timestamps.

**Cause:** Chromium paces a keyframe of 310 kB over 1.7 s. The host refused it as late and asked for another, although the stage
had decoded it. Beside audio, the late keyframe counted as buffering and delayed all streams.

**Fix:** After two refused keyframes in a row, the host asks only if the stage needs one. A WHIP stream that was on time counts as
buffered only after it has lagged for 4 s.

**Cost:** the stage encodes the track until a keyframe arrives on time.

**Test:** `an_encoder_whose_keyframes_always_arrive_late_is_not_asked_for_more`,
`a_paced_keyframe_of_an_independent_stream_moves_no_timestamp`.
