# A short jump of a host's clock made edits apply early

**Found by** a review of the documents (by a model). After a jump of its monotonic clock of up to 2 s, or any jump without a
director, a host's session clock led for 20 times the jump. Scheduled edits applied early, and so did those with `offset_us`
until the host had reported its lead.

**Cause.** Only a gap of over 2 s between timeouts was verified, and only by a director.

**Fix.** Each gap of over 500 ms is verified at once: by a ping, or by the peers if no director responds. The clock is then set
back as far as its last reading, where it used to keep up to 250 ms of the jump.

**Cost and limits.** After a pause of 0.5 to 2 s, a host publishes one round trip later. After a longer one without directors it
publishes sooner. A shorter gap is not verified, because holding frames after each scheduling stall would lose frames that are
still on time; such a jump is slewed away within 10 s.

**Test.** `a_director_or_a_peer_tells_a_short_jump_of_the_monotonic_clock_from_a_pause`.
