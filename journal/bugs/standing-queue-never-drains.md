# A standing queue never drained

- **Found by:** the fault campaign, in 19 of 10,000 schedules; traced by an independent tester (a model).
- **How it showed:** after one failure, pictures froze for up to 7.7 s, also long after the recovery.
- **Cause:** a burst left a queue of about 300 ms on a full uplink, so every later frame was too late for relaying.
- **Fix:** a host that skips a frame reports that to its ancestors, and one with a standing queue sends it after newer frames.
  See [standing-queues.md](../standing-queues.md).
- **Test:** `a_standing_queue_yields_to_newer_frames`.
