# An edit was accepted although a replaced process had shown later frames to its own readers

**Found by** an independent tester (a model). A host was cut off and replaced. While a `blank` was pending, the old process reported its exit, or the crew
confirmed that it had stopped. The verdict was `accepted`, although that process had given its compositor 37 frames after the target without the edit.

**Cause.** The leader asked only whether each earlier process had stopped by the time of the verdict, not when.

**Fix.** The edit is `indeterminate` and names the publisher if the process has reported a timestamp at or after the target. Without such a report, it is so if
the stop became known after both the edit's submission and its target. A process that was only renewed decides the edit itself, so its own report does not count:
that covers all of its tracks, and another one may lead. The state machine is unchanged.

**Still open.** A process that reported no timestamps, and whose stop was known before the target or the submission, is taken to have shown its own readers no frame at the target.
Another independent tester (a model) showed 31 such frames with an encoder that led by 3 s. The directors cannot know that lead, and assuming the greatest one would make
each edit `indeterminate` for 12 s after every crash. That was not built. See `known_issue_an_unreported_stop_hides_the_leading_frames_of_local_readers`.

**Tests.** `an_edit_is_not_accepted_if_a_replaced_process_has_run_past_its_target`, `a_renewed_publisher_accepts_a_target_that_only_another_of_its_tracks_has_passed`.

**The open case was fixed later** by [a bound on the lead](../edit-settlement.md#the-lead-of-a-stopped-process). Its test is now `an_edit_is_not_accepted_within_the_frame_lead_of_an_unreported_stop`.
