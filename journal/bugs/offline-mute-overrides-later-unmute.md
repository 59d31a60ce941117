# An abandoned device muted the phone that was on air

**Found by** an independent tester (a model). It tried the [shared record](../page-state.md) of Mute and Hide. The clicks on a computer without a network arrived minutes later.

**Cause.** A late request could always hide.

**Fix.** It states the session time of its click, and does not hide what a page has claimed or shown since. An age did not work, because the request itself can wait in the network. Comparing versions was rejected: it would also drop a later Mute of a device that had missed an Unmute.

**Test.** `a_mute_that_precedes_the_claim_of_another_page_does_not_hide_the_track`.
