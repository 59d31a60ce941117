# A restore repeated an old `confirm-input`

**Found by** an independent tester (a model). A track returned with a restore, and its withheld encoder aired over 200 pictures that nobody had confirmed.

**Cause.** The host compared the count of confirmations with 0 for a track that its previous manifest lacked, and by ID, which a restore can give to another track.

**Fix.** A confirmation is a rise of the count of one track, by ID and name, within one history. A confirmation in the change that adds its track no longer counts.

**Test.** `a_track_that_returns_with_an_old_confirmation_is_not_confirmed`.
