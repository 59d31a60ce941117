# A jump during a replica's pause made a clear early

**Found by:** An independent tester (a model). One follower gained 0.5 s during each of three pauses of 1.2 s, and a `clear` applied 1.5 s early.

**Cause:** A report within 600 ms confirmed any gap of over 1 s. [The fix for short jumps](short-clock-jump-makes-clear-early.md) had tightened only shorter gaps.

**Fix:** With peers, a report confirms a long gap within 50 ms, or within 600 ms once a majority has confirmed its claim.

**Test:** `a_jump_during_a_pause_does_not_move_the_session_clock`.
