# The test of paused request bodies expected the last one to be refused

**Found by:** A full CI run. `paused_request_bodies_count_against_their_token` got 408 after 30 s instead of 429 on its last connection.

**Cause (by reading):** A write returns once the socket buffers hold its rest, so the director reads consecutive bodies concurrently. It refuses whichever grows at the limit.
If that is an earlier one, its bytes are freed and the last one fits. The limit holds either way.

**Fix:** The test requires 429 on 8 of its 16 connections, in any order, because a token's share holds 8 such bodies.
