# A host whose clock lagged started a blank late

**Found by:** An independent tester (a model). A host was paused for 1.5 s during its join. An accepted `blank` then missed 30 frames.

**Cause:** The host took the time in its `Welcome` for current, and slewed away any lag under 5 s at 50 ms a second. A short suspend had the same effect. During a director outage, the first peer to answer could also pass such a lag to a host that had been paused.

**Fix:** The clock steps forward whenever an exchange proves a lag of over 100 ms, and ingest starts a new mapping at such a step. A gap counts as a pause if any peer's clock has advanced with it.

**Not changed:** A suspend during a director outage stays unknown until the next exchange with a director.

**Test:** `the_session_clock_steps_forward_if_it_is_over_100_ms_behind`, `a_lagging_peer_does_not_turn_a_pause_into_a_jump`.
