# TLS identity and token checks

**Problem.** Invitations and tokens crossed the network unencrypted, `axum::serve` has no header
timeout or connection limit, and each write with a stored token first made a linearizable read.

**How clients identify the directors.** These were compared by reasoning; only the last was built.

| Option | Drawback |
|---|---|
| Public certificate authorities | Needs a domain and renewals before the first show |
| A private authority with a certificate per replica | Every replica holds the group key anyway, and a root certificate is too long for an invitation |
| One key for the group, pinned in the URL fragment | Browsers need a proxy or tunnel, and changing the key voids all invitations |

The fragment let invitations, `--director` and `TRACKMESH_DIRECTOR` carry the pin without a new field
or flag. A restore first generated a whole new group file, which would have voided every invitation, so
backups now contain the TLS key. One port serves TLS and, on loopback, plain HTTP, told apart by the
first byte. Replicas and invitations use TLS on loopback too, so local tests run the production path.

**Token checks.** A purely local check would let a lagging replica accept a revoked token. Instead, a
write looks its token up locally and carries the hash in its log entry, and the state machine checks it
in log order. That removes one round to a majority and also closes the interval between check and
commit. Reads keep the linearizable check, which is the read that they need anyway.

**Connection limits.** The permit belongs to the stream, not to the HTTP task: that task ends at a
WebSocket upgrade, and hosts' connections would not have been counted.

## The rules in 0.3.0

All unknown credentials at a replica share one round of heartbeats every 20 ms.
