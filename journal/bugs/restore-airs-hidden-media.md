# A restore put blanked media on air

**Found by** an independent tester (a model). In three ways, over 120 frames with a payload followed an accepted `blank`: the
blank was later than the backup; the session clock stepped back before its target; or a `clear` that was pending in the backup,
and then refused, came into force.

**Cause.** A host dropped its clock and its edits with its incarnation, and the epoch left pending edits to be settled without
their witnesses.

**Fix.** The host keeps its clock, and its join lists its edits in force. The state machine stores the missing ones in the same
command, under their old IDs, so the first snapshot has them and the crew can clear them. Those of a lost track wait until it is
added again. An epoch discards the lost history's pending edits. Reporting the edits after the join was rejected, because the host
would have to merge them into every snapshot until each was acknowledged.

**Cost and limits.** A join holds 128 edits. If another lost edit hid anything, the whole track is blanked or muted. A lost
`clear` is not repeated. The limit of a host message rose from 16 to 32 KiB.

**Tests.** `a_publisher_reinstates_the_blank_that_a_restore_lost_until_the_crew_clears_it`,
`an_epoch_discards_the_pending_edits_of_the_lost_history_and_no_others`,
`the_session_clock_does_not_step_back_when_a_host_joins_again`, stored schedules `*-with-edits-and-slow-clocks`.
