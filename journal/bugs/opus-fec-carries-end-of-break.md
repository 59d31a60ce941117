# The first Opus packet after a break repeated its last 20 ms

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The error correction of that packet decoded to the hidden tone in 28 of 30 breaks.

**Cause:** The bus followed the frame's own capture time.

**Fix:** Audio counts from the capture of its predecessor, for any codec.

**Test:** `the_end_of_a_break_is_postponed_by_the_delay_of_the_input`.
