# A renewal forgot the edits that had ended

**Found by:** An independent tester (a model), by reading the code.

**Showed:** A pause that spanned a `clear` and a renewal did not count as a possible loss, if the renewal did not list that `clear`.

**Cause:** Each incarnation started with an empty ledger.

**Fix:** The ended edits pass to the next incarnation. That replaces the special case for a pause before the renewal.

**Test:** `a_pause_that_spans_a_clear_and_a_renewal_ends_its_group`.
