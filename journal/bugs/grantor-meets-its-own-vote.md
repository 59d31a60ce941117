# A rolled-back grantor met its own later vote

- **Found by** an independent tester (a model), in the first version of [witness leases](../witness-lease.md). While its witness was cut off, Z campaigned about 20 times, and X stored those votes.
  Z then returned to an image, inherited its lease and led an earlier term. When X answered, an assertion of openraft aborted Z. No change was lost.
- **Cause.** The lease held back only acknowledgements, so the witness's vote did not bound the terms that Z had used.
- **Fix.** A grantor sends the excluded voter no request for a vote, and holds back each reply that could carry its own candidacy.
- **Test:** `a_grantor_reveals_no_term_of_its_own_that_its_witness_lacks`.
