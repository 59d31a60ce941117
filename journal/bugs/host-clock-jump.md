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

## Jumps under 500 ms

**Fix.** A timeout that is over 50 ms late causes a ping, and no frame waits for it. If an exchange puts the directors' clock 30 to 500 ms
behind the previous ones, the host takes that back at once, as far as no client has read it, and the rest at half speed.

**Other options.** Holding the clock until the answer would delay timestamps after every scheduling stall, which is far more common than
a jump. The system clock is no witness, because the kernel derives both clocks from one counter.

**Limit.** Until a round trip has passed, a jump and a stall have the same inputs. A lead that clients have read then lasts for twice its
length, or 20 times without a director.

**Test.** `a_clock_jump_under_500_ms_does_not_move_the_session_clock`,
`a_short_jump_that_a_client_has_seen_is_given_up_within_twice_its_length_and_a_stall_is_kept`.

## A jump while the peer is paused

**Found by** a review of the code. If a sender's clock jumped forward while its peer was paused, the buffered frames looked younger by the jump,
so frames past the deadline were delivered with a low `delay_us`.

**Cause.** A datagram that waited in the socket has no arrival time, so its transit time cannot show the jump. Only the end of the backlog does,
a little with each packet, and those small steps also reduced the link's minimum round trip to zero.

**Fix.** After a local stall of 50 ms, a gap in a peer's timestamps holds its messages until a packet arrives after the backlog. Their times
are converted then. In a backlog, each decrease of the transit time by 3 ms counts as a step.

**Other options.** Treating each such gap as a jump needs no hold, but overstates `delay_us` whenever two machines stall together, which is far
more common. Kernel timestamps do not exist for tunnels.

**Cost and limit.** When stalls of both ends overlap, messages wait for the next packet: about 30 ms, and one round trip on an idle link.
A jump under 50 ms, or 276 ms on a link without media, starts no hold.

**Test.** `clock_jump_while_the_peer_is_paused_keeps_the_age_of_buffered_messages`, `overlapping_pauses_of_both_ends_keep_the_age_of_buffered_messages`.
