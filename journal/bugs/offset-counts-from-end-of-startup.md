# An edit's offset counted from the end of a replica's start-up

**Found by** an independent tester (a model). A `blank` with `offset_us` reached a replica that had just started. It was `accepted` with a target
that was 0.3 to 2.1 s late, and up to 50 frames aired after the requested moment.

**Cause.** The offset counted from the command's timestamp. The replica reads that after it has waited for a leader, for the session time and for
the publisher's first report. An earlier fix had subtracted only the wait after a pause.

**Fix.** The handler notes the arrival before authentication, and the whole time since then is subtracted from the offset. That replaces the earlier fix,
so a command's timestamp is current again. The log's format and rules are unchanged, because the difference is part of `publisher_clock_lead_us`.

**Cost.** An edit whose offset is shorter than the wait is refused as `too_late`. The time in which a paused process has not read the request is still unknown to it.

**Tests.** `an_offset_counts_from_the_request_while_a_replica_starts`, `an_offset_counts_from_the_request_while_a_paused_replica_verifies_its_clock`.
