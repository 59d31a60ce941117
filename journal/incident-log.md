# The incident log and the health of sessions

## Problem

In a trial with 150 sessions, the row of a show with a dead host looked like any other. After a relay hung for 10 s and returned, the
only trace was a line with numeric IDs in the leader's log. Who had frozen was recorded nowhere: only a subscriber knows that.

## Where the log lives

| Option | Leader change | Directors down | Cost |
|---|---|---|---|
| The leader's memory | Lost | Hosts would have to keep and resend everything | None on disk |
| Each host keeps its own, and a query asks them | Survives | Covered | The hosts are switched off when the question is asked |
| One log entry for each report | Survives | Covered with retries | 4,000 entries for one relay hang in every session |
| **Replicated, one entry for each session's batch** | Survives | Covered with retries | At most one entry per session in 5 s: 30 a second for 150 sessions |

Only the last was built; the others fail a requirement by construction.

- Changes of a host's status and of the shed subscriptions are logged by the command that commits them, and cost no entry.
- A host numbers its updates and repeats them every 3 s. The saved number is replicated state, and the host's connection sends it after the
  next pong. So saving a batch wakes no connection and advances no revision, and the leader needs no retry.
- That number is all that a host receives. The log is only in the crew's API, and holds no address.
- A flapping fault would evict everything else. Recurrences within 10 s therefore extend one entry, and eviction takes from the host with the most weight.

## Causes

A subscriber knows the path that its track had and which of those hosts stopped answering, but not that an encoder stopped or an uplink is
slow. Each host reports those of itself. The cause is chosen when the log is read, because the evidence is saved in any order. The path is
the one from before the freeze: the plan replaces a failed relay before the freeze is long enough to report.

A failure that the backup repairs in time is a `host_down` without a freeze.

The daemon calls the review, as it does for still pictures. The simulator does not, so its populations neither pay for the reports nor test the causes.
The tests of `host-core` cover detection on a virtual clock.

## Health

Health is computed from the replicated state, with one exception: when all hosts of a session die, none is left to vote the others down, and the
state says `up`. The list asks the leader for those counts, in parallel with its linearizable read. `GET /v1/sessions/{session}` has no health,
because each console polls it four times a second.

## Measurements

Three replicas of a development build and a script shared four cores. The script held about 4,000 control connections in 150 sessions of 27 hosts, without media or
subscriptions; it was too slow to keep about 1% of them. In the hang, each host but one reported five freezes of two tracks. One run:

| 12 s of | Log entries | CPU seconds of each replica |
|---|---|---|
| Measurements only, before and after | 0 | 3.5, 2.0, 2.0 and 4.0, 2.3, 2.3 |
| The hang in every session | 300 | 4.7, 2.8, 2.8 |

The last acknowledgement arrived after 10.5 s, with a ping every 3 s.

| Median and maximum of 21 requests | After the hang | With 1,690 entries in every session |
|---|---|---|
| `GET /v1/sessions` | 26 and 108 ms | 62 and 182 ms |
| `GET .../incidents` | 15 and 67 ms | 28 and 66 ms |
| `GET /metrics` | 59 and 153 ms | 76 and 271 ms |

The replicas then held 324 to 365 MiB.

## Wrong guesses

- Counting a host's declines as a slow uplink blamed an orphan, which declines because it has nothing to send. Only a restriction of admission counts now.
- The API first returned the sessions worst first. The replay of a released version's replies showed that programs get them in order of name, so the clients sort.
- "Frozen: NAME, which relayed the tracks, failed" read on a screenshot as if NAME had frozen.
- A process that was stopped for 4 s dated its stall 4 s too early, and reported its encoder as stopped. The review now waits for a verified clock, and skips the encoders once.
- Merging all recurrences hid a freeze from a stopped encoder behind the cause of an earlier one. A freeze of 2 s or more now has its own entry. Shorter ones still share the cause of the first.
