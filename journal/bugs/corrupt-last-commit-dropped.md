# A corrupt last commit was dropped silently after a crash

**Found by** an independent tester (a model). After SIGKILL and one flipped bit in `log.redb`, a replica started without its last acknowledged
change, and an offline backup lacked it.

**Cause.** After a crash, redb takes a bad checksum in its last commit for a torn write and uses the commit before.

**Fix.** An empty commit follows each transaction before it is acknowledged. Both of redb's commit slots then hold the data: a corrupt page fails
both, and a corrupt slot leaves the other.

**Not chosen.** `set_two_phase_commit` also takes two syncs, but by redb's source it selects the slot by one header bit that has no checksum.

**Cost.** Two syncs per group commit instead of one. A vote alone keeps one, because the start-up floor restores it. With syncs of
100 ms, the outage at a leader's crash went from 1.2 to 1.4 s, and with 400 ms from 3.2 to 4.8 s (one run each).

**Test.** `a_flipped_bit_after_a_crash_never_drops_the_last_commit`. Its first version disabled redb's cache and passed without the fix,
because redb then found no valid earlier commit.
