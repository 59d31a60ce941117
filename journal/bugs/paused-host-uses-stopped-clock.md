# A host that resumes from a pause uses its stopped clock for edits

**Found by:** An independent tester (a model), also in release 0.2.1. Both cases need a late encoder.

- A next-frame `clear` that was sent at the end of a pause of 1.8 s was accepted with a target 1.75 s before its request. 52 pictures from under the `blank` aired.
- A host that was renewed after a pause of 11 s aired all 85 pictures from under a `blank` whose `clear` the directors no longer listed.

**Cause:** `SessionClock::get_timestamp` stands still until a gap is verified. The messages that waited during the pause are handled with that time.

**Not tried:** deferring the decision of such a `clear` until the gap is verified, and starting a renewal at the snapshot's time. The unverified clock is no substitute, because it may have jumped by hours.

**Test:** `known_issue_a_next_frame_clear_starts_at_the_beginning_of_a_pause`, `known_issue_a_renewal_after_a_pause_forgets_an_unlisted_clear`.

**Superseded** by [a stated input delay](../input-delay.md), which also ends the open cases above.
