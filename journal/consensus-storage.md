# Director storage, connections and timeouts

**Problem.** A change may be acknowledged only after a majority has synced it, yet a snapshot must
not delay commits, and a failed leader must be replaced within 1 s. The choices below come from
reading the source of openraft 0.10.2 and redb 5.0.1. The alternatives were not built, so there are
no figures for each choice by itself.

| Choice | Alternative | Reason |
|---|---|---|
| Log and snapshot in two redb databases | One database | redb has one writer per database, so a snapshot would block appends |
| The log is read from memory; one task commits all queued writes with one sync | Reading from redb | Replication can overlap the leader's own sync, and no async thread touches the disk |
| A purge writes a marker; each later commit deletes a few entries | Deleting the range at once | Thousands of deletions would sit in front of the next commit |
| The commit index is not stored | Storing it | A replica serves only after a linearizable read, which it needs for rollbacks anyway |
| HTTP upgrade to length-prefixed frames after a fixed-size handshake | WebSocket | Its message limit must admit a snapshot, and would apply before authentication |
| Three connections per peer: consensus, client, bulk | One | A heartbeat would queue behind a snapshot |
| `init` stores the initial state in one data directory; restore is `init` with a state | Initializing when all replicas are empty | Unmounted volumes would silently give an empty group |
| Our own 1 s RPC timeout | openraft's suggestion, the heartbeat interval | One slow sync exceeds 50 ms |

**Timeouts.** An openraft follower waits for the leader's lease, which equals the maximum election
timeout, and then for the election timeout. A range of 200 to 350 ms therefore tolerates 550 ms of
silence and starts an election by 700 ms.

**Measured.** Three release processes on loopback, on a 32-core virtual machine with other load. The
time runs from the signal to the reply to a manifest change sent to a follower, with retries under
one idempotency key. Ranges are over 10 runs.

| Event | 12 reserved cores | 20 shared cores, load average 50 to 58 |
|---|---|---|
| Leader killed | 583 to 732 ms | 581 to 742 ms |
| Leader stopped with SIGSTOP | 596 to 739 ms | 631 to 826 ms |
| Leader gets SIGTERM | 25 to 92 ms | 57 to 276 ms |
| All killed; from start until all are ready | 0.56 to 0.77 s | 0.57 to 0.86 s |
| Elections during 300 further changes | 0 | 0 |
| Those changes, median and p99, new connection each | 10 and 19 ms | 10 and 27 ms |

On that machine a status request took 2 ms and a sync of five pages 1.2 ms, so most of a commit's
10 ms is unexplained. [director-scaling.md](director-scaling.md) covers `broadcast_submitted_on_append`, pipelined appends, and
replying on a follower before it has applied the entry.
