# A revealed rollback left the connections of other sessions open

- **Found by** a review of the code. A host whose revocation was lost kept its connection, and its keys, if it had connected before a host of another session revealed the loss.
- **Cause.** Only a new direct connection checked the suspension, and only the revealing session was told of it.
- **Fix.** Each stored invitation records that it is suspended, and every direct or proxied connection checks that. A suspension or confirmation notifies all sessions.
- **Test:** `a_rollback_that_another_session_reveals_closes_the_connections_of_this_one`.
