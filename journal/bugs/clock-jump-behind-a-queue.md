# A clock jump behind a router queue made late frames look young

- **Found by:** the fault campaign, seed 9104455.
- **How it showed:** audio was delivered up to 535 ms old, against P2.
- **Cause:** after a step of the peer's clock, a link took the next transit time for that of an empty queue.
- **Fix:** it assumes that this packet has queued as long as the previous one. Once it has measured a round trip again, any excess over the
  round trip before the step counts as inbound delay, as for a new connection. A queue that grows between those two packets is still missed.
- **Test:** `clock_jump_behind_a_queue_makes_no_message_look_younger`.
