# A restart after a late commit aired and recorded the end of a break

**Found by:** An independent tester (a model), on real processes.

**Symptom:** `end_break` was saved 6 s after its proposal, and the guest's host restarted. Its own program and its recording had up to 1.8 s of the break.

**Cause:** A snapshot has the time of the proposal. Only the previous process knew when the change was saved.

**Fix:** The same as for [a forgotten step of the clock](restart-forgets-clock-step.md).

**Tests:** `a_publisher_that_restarts_after_a_late_commit_airs_nothing_of_the_break`, `a_publisher_and_a_subscriber_that_restart_after_a_late_commit_air_nothing_of_the_break`.
