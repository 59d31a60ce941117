# A standing queue made late frames look young

- **Found by** an independent tester (a model). Behind a router queue of 470 ms that stood for minutes, frames up to 587 ms old were
  delivered with `delay_us` under 400 ms.
- **Cause.** Each direction's minimum transit time rose by 1 ms a second to follow drift, so half of the queue became clock offset.
- **Fix.** A minimum that rises by 10 ms without a packet reaching it follows added delay, not drift. That delay is attributed to its
  direction, and the other direction keeps tracking the drift.
- **Cost and limits.** Drift is not tracked while both minimums rise.
- **Test:** `standing_queue_does_not_move_the_offset` (each direction and both, with drift).

## Delay that grows by under 1 ms a second

- **Found by** a review of that fix. After 100 ms of growth at 0.5 ms a second, frames looked 50 ms too young.
- **Cause.** Packets keep reaching a minimum that rises so slowly, so the growth counted as symmetric.
- **Fix.** Drift leaves the round trip constant. Each 5 ms of its growth is divided by how the two minimums moved.
- **Cost.** Drift and slow growth cannot be told apart exactly, so what 100 ppm of drift could hide counts as inbound delay. While the
  outbound delay grows, frames can look too old by up to 0.2 ms for each second of growth. A learned drift rate was not built: it is
  unknown on a link whose delay grows from its start.
- **Tests:** `slowly_growing_delay_does_not_read_as_clock_drift`, `slowly_growing_delay_in_any_direction_makes_no_message_look_younger`.

## What remains

- **Forced.** Timestamps show only each direction's delay plus or minus the offset. A queue that stands from a link's first packet therefore equals a
  longer symmetric path with another offset, and delay that changes direction at once equals a clock step.
- **Open, not tried.** If the sender's clock jumps forward while the receiver is paused, the buffered packets look younger by the jump. The kernel's arrival
  times could show it: `known_issue_a_clock_jump_while_the_peer_is_paused_makes_buffered_messages_look_younger`.

**The open case was fixed later** in commit be75f76e. Its test is now `clock_jump_while_the_peer_is_paused_keeps_the_age_of_buffered_messages`.
