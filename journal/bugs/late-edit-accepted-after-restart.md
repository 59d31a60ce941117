# A restarted publisher accepted an edit whose frames had been delivered

**Found by:** An independent tester (a model). Timestamps led the clock, and one of the two hosts was private. A review of the
documents (by a model) found the same for an unreachable subscriber.

**Cause:** The publisher asked only its linked peers, and took silence for consent. The directors discarded all evidence when the
same instance joined again.

**Fix:** A restart bounds a fence at 12 s ahead, the greatest lead of a frame, instead of ending it. Confirmations give a
timestamp for each publisher, and the directors pass the greatest to the restarted one, which defers decisions until then. A
process that exits or joins again reports its last timestamp, and needs no witness. Neither does one that never had a track.

**Failed attempts:** Counting hosts without tracks made the first edits after a restart of an empty show `indeterminate`.

**Cost and limits:** For 12 s after a crashed publisher's restart, edits are `indeterminate` if another performer is down or has
crashed too. Each restart after a crash commits one confirmation for each host. Frames that only the crashed publisher's own
readers got have no witness.

**Test:** `a_restarted_publisher_cannot_accept_a_target_that_a_subscriber_has_passed`; the stored schedule
`late-edit-after-restart-of-private-host-1`.

**Still open.** Subscribers skip a restarted publisher until its timestamps pass those of its previous process. Delivering earlier would
make timestamps decrease, and moving its clock forward would apply scheduled edits early. No fix was built.
Test: `known_issue_a_restarted_publisher_is_skipped_for_the_lead_of_its_previous_process`.

**The open case was fixed later** in commit 69fe3699. Its test is now `a_restarted_publisher_resumes_after_a_previous_process_that_was_ahead`.
