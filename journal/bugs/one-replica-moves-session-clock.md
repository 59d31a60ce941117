# One replica's wrong clock moved the session clock for good

**Found by** a review of the documents (by a model). A replica that ran briefly with its system clock ahead made every scheduled
edit apply early by that lead.

**Cause.** Each replica followed its own system clock, and all followed the most advanced replica.

**Fix.** Replicas exchange their system clocks, and follow the latest time that a majority of the voters has reached. A starting
replica serves nothing until it has the session time of a running one, or that of the majority.

**Cost and limits.** A group of one still follows its only clock.

**Tests.** `a_minority_of_wrong_system_clocks_does_not_move_the_session_clock`.

## One replica's monotonic clock

**Found by** an independent tester (a model). A time daemon slewed 3 s away on one follower, at chrony's default rate of 1/12, which Linux also applies to
the monotonic clock. The session clock of all replicas gained those 3 s, and a scheduled `clear` aired early. A jump of an hour did the same.

**Cause.** Each replica's session clock ran at the rate of its monotonic clock, and all took the most advanced one.

**Not chosen.** Following the session time of the majority is not enough. The commands of the fast replica raise the clock floor, which every replica must
follow, so each correction would leave its lead with the others.

**Fix.** A replica keeps the gain out of its own clock. That runs at most 1/2,000 faster than `CLOCK_MONOTONIC_RAW`, which no daemon adjusts. A gap of over 6 s
between two readings counts only once the group's reports show that the time has passed. Until they do, or a majority's current reports have lacked it for 1.5 s, requests and joins wait.

**Regression.** At first the gap was dropped after 1.5 s in any case. An independent tester (a model) paused a follower and kept it partitioned for longer, and it
stamped a `clear` early by the pause (`a_pause_stays_unverified_during_a_partition`). A pause of all replicas was lost if the session clock led their system
clocks, so the advance of those confirms a gap too (`a_pause_of_a_sole_voter_counts_although_its_session_clock_leads`).
An offset then counted from the end of the wait, so a `blank` began late. It counts from the request's arrival
(`an_offset_counts_from_the_request_while_a_paused_replica_verifies_its_clock`).

The same tester found that a replica which resumed from a suspend stamped edits with its lagging clock until the next report. A suspend of over 1 s,
which `CLOCK_BOOTTIME` shows, is such a gap too (`a_replica_does_not_use_its_clock_after_a_suspend_until_it_has_a_report`).

**Cost and limits.** After such a pause a replica answers once it has a current report. A jump of under 6 s that also moves the raw clock still counts: the
replica's hosts are connected throughout, so it cannot stop telling the time at every short pause. Other systems than Linux have no limit on the rate.

**Tests.** `a_slew_of_one_monotonic_clock_does_not_move_the_session_clock`, `a_jump_of_one_monotonic_clock_does_not_move_the_session_clock`,
`a_replica_has_the_session_time_after_a_pause`. Open: `known_issue_a_short_jump_of_one_monotonic_clock_moves_the_session_clock`.

## Failed attempt at short jumps

Verifying each gap of over 1 s instead of 6 s kept the known issue's jump of 3 s out of the session clock. But a replica that is paused for 3 s, and whose reports
then arrive 3 s late, as behind a full queue, reads the same clocks and reports as one whose clock has jumped. It took the pause for a jump, and
used a clock that was 3 s behind, which also makes a `clear` with an offset early (`a_short_pause_counts_although_the_later_reports_are_delayed`).
Short pauses are common and jumps of the raw clock are not, and a jump of under 1 s would have remained, so it was undone.
A request for the time whose round trip is measured would tell the two apart, down to that round trip. That needs a new replica message, and was not built.

## Short jumps

A replica with a gap of over 1 s now sends the time that it would have after a pause. A delay only moves the receiver's clock forward, so a claim
that leads that clock proves a jump. A majority's refutations end the gap; they replace the guess that reports at regular intervals are current.
Jumps of 1 s, 3 s and 1 h leave an error of under 1 ms. A jump of under 1 s, less the time since the last reading, still counts.

[A later fix](short-clock-jump-makes-clear-early.md) lowered that limit to 150 ms.
