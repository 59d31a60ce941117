# A short return of the third replica blocked the other two

- **Found by** an independent tester (a model). All three replicas restarted, and the former leader, which held one unconfirmed entry, crashed again 0.3 s later. The others stayed `catching_up`.
- **Cause.** That entry was their floor, and only an election of the former leader would have given it to them.
- **Fix.** A starting replica [copies such entries](../witness-lease.md#an-entry-that-only-one-replica-holds) right after its poll. One that still waits while `catching_up` logs the missing replica and `trust-disk`.
- **Test:** `two_replicas_serve_after_a_short_return_of_the_only_one_with_the_last_entry`.
