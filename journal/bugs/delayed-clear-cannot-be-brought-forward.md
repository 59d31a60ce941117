# A postponed clear could not be brought forward

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a clear that the input delay had postponed by 30 s, an earlier one was refused.

**Cause:** The directors compared the first clear's requested target, which lacks the delay.

**Fix:** From rules version 7, they also compare the target of its verdict. A repeated request with an unchanged delay is still refused.

**Test:** `a_clear_that_the_input_delay_has_postponed_can_be_brought_forward`.
