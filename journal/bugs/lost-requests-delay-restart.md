# Lost requests delayed a restart beyond 5 s

**Found by** the occasional failure of `group_recovers_within_five_seconds_of_a_full_power_loss`, in 10 of 30,720 runs.

**Cause.** A start polls, joins and reads in sequence, and waited out the timeout of each lost request: 1 s, 2 s and 1 s. Dropping the first two
of each kind gave a restart of 9.1 s. The original failures do not replay, so they were not traced individually.

**Fix.** These requests are idempotent, so each is sent again after 250 or 500 ms while the first is still awaited.

**Cost.** Up to four copies of a request to a slow or distant replica.

**Test.** `lost_requests_delay_the_recovery_from_a_power_loss_by_less_than_their_timeouts`. The test that failed is unchanged.
