# A lagging follower kept its hosts for 8 s

**Found by** an independent tester (a model). One follower's links fell to 4 Mbit/s, and the blanks of its hosts took up to 8.5 s.

**Cause.** A follower allowed itself 5 s to reach a position of the leader, and chose the next position only then. A growing lag was thus noticed after up to 10 s.

**Fix.** It compares its position with the leader's of 2 s ago, five times a second. That is the limit that a silent leader already had.

**Test.** `a_follower_that_falls_behind_has_no_leader_within_3_s`. With [less traffic](../replica-traffic.md), the tester's links no longer lag. At 500 kbit/s they do, and the slowest `blank` takes 3.1 s.
