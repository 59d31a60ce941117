# A stall after a late clear aired muted speech

**Found by:** An independent tester (a model).

**Showed:** A `clear` was saved 6 s after its proposal, and the encoder then stalled for 2.5 s. About 0.6 s from under the `mute` aired.

**Cause:** The ledger ended the edit at the time of the proposal. So did an indeterminate `clear`, whose target is that time.

**Fix:** The edit ends when the publisher first learns of the `clear`.

**Cost:** A publisher that was cut off during a `clear` waits for its input delay after its return.

**Test:** `an_encoder_that_stalls_after_a_late_clear_airs_no_blanked_picture`, `a_late_clear_that_becomes_indeterminate_airs_no_blanked_picture`.
