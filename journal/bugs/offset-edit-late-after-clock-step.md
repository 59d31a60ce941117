# An edit with `offset_us` was late after the directors' clock stepped forward

**Found by:** A review of the documents (by a model). After a step of 6 s, a `blank` with an offset of 100 ms started about 1 s late.

**Cause:** The target was on the new clock, and the publisher learned of the step only at its next periodic ping.

**Fix:** An update whose timestamp is over 30 ms beyond what the last exchanges allow causes a ping at once.

**Test:** `an_offset_edit_is_on_time_after_the_directors_clock_steps_forward`.
