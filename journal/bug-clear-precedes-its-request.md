# A next-frame `clear` of a stalled track precedes its request (open)

**Found by:** An independent tester (a model), also in release 0.2.1. While an encoder stalled or kept falling behind, up to 12 pictures aired that were captured under a `blank`, at most 400 ms before the `clear` was sent.

**Cause:** A next-frame target follows the newest sent timestamp, or is the oldest deliverable one. That is safe for an edit that hides, but a `clear` gets the same target in the past.
The verdict states that target, and the frames agree with it.

**Not tried:** a target of at least the publisher's clock for a `clear`. It changes which frame such a `clear` starts at for every client that states capture times, and was found too late to be checked.
A `clear` with an offset, such as `--in 500ms`, has no such target.

**Test:** `known_issue_a_next_frame_clear_of_a_stalled_track_precedes_its_request`.
