# A next-frame `clear` of a stalled track preceded its request

**Found by:** An independent tester (a model), also in release 0.2.1. While an encoder stalled or kept falling behind, up to 12 pictures aired that were captured under a `blank`, at most 400 ms before the `clear` was sent.

**Cause:** A next-frame target follows the newest sent timestamp, or is the oldest deliverable one. That is safe for an edit that hides, but a `clear` gets the same target in the past.
The verdict states that target, and the frames agree with it.

**Fix:** Such a `clear` starts no earlier than the publisher's clock. One that ends a `gain` hides nothing, and keeps its target.

Another independent tester (a model) then showed that the directors still subtracted the 400 ms for an `indeterminate` `clear`, which aired 16 pictures. They now use the same rule.
Their allowance of 200 ms for the publisher's clock remains: a later target would be wrong if the publisher had already applied the `clear`.
A director that has no report of that clock allows 5 s more, which aired 165 pictures of an encoder that was 22 s late. A [paused host](paused-host-uses-stopped-clock.md) also chooses too early a target.

**Cost:** If a client states capture times, its frames that are under way at the `clear` stay hidden, for at most 400 ms.

**Test:** `a_next_frame_clear_of_a_stalled_track_does_not_precede_its_request`, `indeterminate_next_frame_clear_starts_a_deadline_after_a_simultaneous_blank`.

**Superseded** by [a stated input delay](../input-delay.md), which also ends the open cases above.
