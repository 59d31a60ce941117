# A standing queue made late frames look young

- **Found by** an independent tester (a model). Behind a router queue of 470 ms that stood for minutes, frames up to 587 ms old were
  delivered with `delay_us` under 400 ms.
- **Cause.** Each direction's minimum transit time rose by 1 ms a second to follow drift, so half of the queue became clock offset.
- **Fix.** A minimum that rises by 10 ms without a packet reaching it follows added delay, not drift. That delay is attributed to its
  direction, and the other direction keeps tracking the drift.
- **Cost and limits.** Delay that grows by under 1 ms a second still reads as drift. Drift is not tracked while both minimums rise.
- **Test:** `standing_queue_does_not_move_the_offset` (each direction and both, with drift).
- **Still open:** `known_issue_slowly_growing_delay_reads_as_clock_drift`.
