# The director at 4,000 and 25,000 hosts

All runs used one 32-core virtual machine on which compilers kept the load average at 40 to 160. The runs had priority, but the
same binary and load gave a leader CPU of 1.2 to 2.0 cores at different times, so variants were run at the same time where they
fitted. `docs/performance.md` has the current figures.

## Starting point

`fleet` met its gate, with commit p99 27 ms and a leader of 1.36 cores and 751 MiB. `fleet-headroom` did not start: after 25,000
simultaneous joins the leader proposed 12,408 changes of host status in 30 s although no host had failed, and the first session
was still not fully planned after 60 s.

## Steps at 25,000 hosts

One run of 12 s each; the steps are cumulative. The workload needs about 8,000 planner runs.

| Step | Planner runs | Commit p50, ms | Result |
|---|---|---|---|
| Queued reports before timeouts, 32 joins in flight per replica, and the changes of the next section | 115 | 134 | Starts, with no false host failure. The media session gets no new routes |
| Decode reports in their own task | 117 | 303 | No gain: a wrong guess, from a profile of a build whose CLI crate was not optimized. The director's `async fn`s are compiled there |
| Apply entries outside the state lock, and bound each drain of applied commands | 840 | 116 | The event loop had read the state twice per command, and could wait for one entry each time |
| Four event loops, and collect every finished planner run in each iteration | 7,743 | 460 | Planning keeps up; promises held. Under backlog an iteration had collected one run |

The bottleneck was thus the single event loop, not the planner, which took 0.5 of the leader's 3.5 cores with the validator.
What remains is not separated from the machine: in a 30 s run the leader's threads ran for 18.6 s and waited for a CPU for 33 s
within 5 s of wall time, reports queued for seconds, and the run failed. It needs replicas on their own machines.

## Each change alone at 4,050 hosts

Four variants ran at the same time, three times, for 12 s with data directories in memory. Each lacks one change.

| Variant | Leader, cores | Follower, cores | Leader RSS, MiB | Commit p99, ms |
|---|---|---|---|---|
| All changes | 1.17 to 1.25 | 0.43 to 0.48 | 201 to 206 | 14.0 to 15.5 |
| A commit wakes every connection of its session | 1.17 to 1.21 | 0.46 to 0.48 | 206 to 215 | 12.9 to 16.7 |
| Periodic reports do not wait 10 ms for a batch | 1.23 to 1.30 | 0.46 to 0.48 | 213 to 224 | 13.2 to 16.5 |
| A snapshot every 5,000 entries | 1.20 to 1.27 | not read | 223 to 240 | 13.8 to 144 |

Batching saves 4% of the leader's CPU, and the snapshot policy 25 MiB and one latency spike. Waking only the audience has no
measurable gain at this size; it was kept because its saving grows with session size, which was not measured alone.

Two more changes were measured only together with the rest, which took the peak RSS of `fleet` from 751 to 227 MiB. Route nodes
are stored without field names. And a transfer now waits for its target: once the log was purged, openraft loaded the snapshot
for the killed replica again at each 200 ms retry, which matches the time at which the leader's RSS had doubled.

## What did not help

| Attempt | Leader, cores | Commit p99, ms | Decision |
|---|---|---|---|
| Reference: one runtime of 32 threads | 1.27 | 26.6 | |
| Raft on a thread of its own | 1.23 | 26.1 | Removed |
| The same with 2 other threads | 1.29 | 32.4 | Not adopted |
| The same with 1 other thread | 1.16 | 70.3 | Not adopted |

## Where the rest goes

At 4,050 hosts 39% of the leader's samples are in the kernel, mostly thread wake-ups, 11% in the allocator, 9% in tokio, and 4%
in the planner and validator without their allocations. So a no-op planner run was not optimized. The next steps would be another
allocator, fewer task hand-offs per Raft message, and dropping superseded measurements from a backlog.
