# A change of rendition lost pictures of a slow source with B-frames

**Found by:** An independent tester (a model). At 5 frames/s, 12 changes lost 10 pictures.

**Cause:** The wait of 800 ms for a P-frame exceeded the timeout for a still picture.

**Fix:** Each B-frame restarts that timeout.

**Test:** `a_switch_waits_for_the_next_p_frame_of_a_slow_source`.
