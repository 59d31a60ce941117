# Retrying writes across replicas

**Problem.** A hung replica accepts TCP connections and never responds, and a leader can fail between saving a write
and acknowledging it. The client cannot tell these cases apart, so it can fail over only if a repeated write is
harmless. The options below were compared by reasoning; only the chosen ones were built, and none was timed.

## When to try the next replica

| Option | Cost of a hung replica | Drawback |
|---|---|---|
| A timeout per attempt | Over 4 s, because an edit may wait that long for its verdict | Too slow for a cut in a live show |
| Probe `/readyz`, then write once | The probe's timeout | A round trip on every write, and the replica can still hang in between |
| Hedging (chosen) | 500 ms, once per client, which then prefers the replica that responded | Every write must be idempotent |

With hedging the slow attempt continues, so a slow but healthy request is never cancelled.

## Repeating a write that returns a secret

At first only changes and edits had idempotency keys. A repeated `create session` would then report a conflict with
itself. Worse, a delayed duplicate of an invitation request would revoke the invitation that the client had received.
Directors store only hashes of secrets, so they cannot replay the first response.

| Option | Drawback |
|---|---|
| Store the response with the key | Puts secrets in the log, snapshots and backups |
| The client generates the secret | Each `curl` user must produce a strong one |
| HMAC of the key under the caller's token | Reusing an expired key would recreate a revoked secret |
| HMAC of a random nonce, stored with the key (chosen) | Whoever has both a director's disk and the caller's token can derive the secret |

A request without a key gets a plain random secret. `crates/cli/tests/api/replicas.rs` sends writes to three replicas
at once and checks that the responses are equal, and stops each replica in turn with SIGSTOP.

## Event feed

A queue per reader needs an overflow policy and a special case for snapshot installation. Sessions are immutable
values, so the feed instead compares the one that it reported last with the current one. It holds no queue, reports
every manifest version from the history, and coalesces the rest.

## A retry after its result has expired

A result was kept for 15 minutes, or among the last 1,024. A later retry looked like a new request, and was saved again.

| Option | Drawback |
|---|---|
| Put the creation time in the key, and refuse old keys | Refuses every key that existing programs send, and each `blank` from a laptop whose clock is behind |
| The same only for UUIDv7 keys | All other keys are still saved twice |
| A Bloom filter of expired keys | It fills, and then refuses new requests at random |
| **Keep 64 bits of each expired key** | Chosen: 9 bytes of a snapshot for each keyed write, until its session ends |

Such a retry gets 410 `idempotency_key_expired`. A session with 2^23 expired keys refuses further keyed writes other than `blank`, `mute` and `clear`;
a new key then collides with a probability of 2^-41.

## A retry after its session has ended

Keys first outlasted their session by only 15 minutes, so that a script could reuse them for next week's session of the same name. A later retry was then saved in that session.
Both requests have the same bytes, so one answer must serve both.

| Answer | For the retry | For the script |
|---|---|---|
| Apply it | Saved twice, silently | Right |
| The first result | Right | Not saved, with status 200 |
| **410** | Right | An error that names the key |

The group keeps 64 bits of each key of its ended sessions, and evicts the oldest session's beyond 2^21 keys or 2^16 sessions. Some bound is forced: a client chooses its keys freely, and finite
storage cannot hold all of them. Refusing the session's name after the eviction would need all names instead. `expected_created_at_us` ties a change to one session for good.
