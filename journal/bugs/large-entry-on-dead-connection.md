# A large entry waited 30 s on a dead connection

- **Found by** an independent tester (a model), in a review of an earlier fix. A firewall had lost the state of the idle connection.
- **Cause.** Nothing tested an idle connection, and the timeout of an entry grows with its size.
- **Fix.** An idle connection carries a keepalive call about once a second. On Linux, unacknowledged data also closes it after 5 s instead of 30 s, which has no test.
- **Test:** `an_idle_connection_that_has_stalled_is_closed`.
