# A restart of the publisher forgot a step of the clock

**Found by:** An independent tester (a model), on real processes.

**Symptom:** The directors' clock stepped forward by 10 s after a break or a mute, and the publisher restarted. 5.1 s of hidden audio aired. For breaks, no release had this.

**Cause:** Only the previous process knew of the step, so the end of hiding seemed 10 s older to the new one.

**Fix:** A frame that may have been captured before its host joined counts as captured before every end in [the record](../off-air-record.md), and before every `clear`.

**Tests:** `a_publisher_that_restarts_after_a_clock_step_airs_nothing_of_the_break`, `a_publisher_that_restarts_after_a_clock_step_airs_no_blanked_picture`.
