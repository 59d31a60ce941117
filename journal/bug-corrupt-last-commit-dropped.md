# A corrupt last commit was dropped silently after a crash

**Found by** an independent tester (a model). After SIGKILL and one flipped bit in `log.redb`, a replica started without its last acknowledged
change, and an offline backup lacked it.

**Cause.** After a crash, redb takes a bad checksum in its last commit for a torn write and uses the commit before.

**Fix.** An empty commit follows each transaction before it is acknowledged. Both of redb's commit slots then hold the data: a corrupt page fails
both, and a corrupt slot leaves the other.

**Not chosen.** `set_two_phase_commit` also takes two syncs, but by redb's source it selects the slot by one header bit that has no checksum.

**Cost.** Two syncs per group commit instead of one.

**Test.** `a_flipped_bit_after_a_crash_never_drops_the_last_commit`. Its first version, with a log of one entry, passed without the fix, because
redb found no valid earlier commit in so new a file.
