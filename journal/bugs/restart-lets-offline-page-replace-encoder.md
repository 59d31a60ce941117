# After a host's restart, an abandoned page replaced the encoder

**Found by** an independent tester (a model). The page's network returned, and its camera aired without a click.

**Cause.** The host took the owner's first socket after a restart for the one that follows a claim.

**Fix.** A restart counts as a disconnection, so the page gets only a vacant or hidden track.

**Test.** `a_page_replaces_no_encoder_after_a_restart`.
