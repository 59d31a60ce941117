# A forward step of the clock canceled the input delay

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a step of 10 s, 6 s of a break or a mute aired. For breaks, no release had this.

**Cause:** An end of hiding is a session time, and the delay a duration, so the step was subtracted from the delay.

**Fix:** A frame that may have been captured before a step of its host's clock adds that step to its delay.

**Test:** `a_forward_step_of_the_clock_shortens_no_input_delay`.
