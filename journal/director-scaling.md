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

## The scenarios before the changes below

One run each, under compiler load. On an idle machine at accc118, `fleet` had commit p99 11.3 ms, 0.89 cores and 256 MiB, and
`fleet-headroom` 13.6 ms, 4.0 cores and 1,342 MiB.

| | `fleet` | `fleet-surges` | `fleet-replica-loss` | `fleet-headroom` |
|---|---|---|---|---|
| Hosts; those with media | 4,000; 40 | 4,003; 40 | 4,063; 40 | 25,000; 25 |
| Promises and gates | held | held | held | **failed** |
| Missed frames | 0 | 0 | 0 | 33,866 of 587,952 |
| Commit p50; p99, ms | 12.6; 51 | 7.7; 219 | 8.5; 19 | 225; 1,161 |
| Change to routes at a publisher, p50; p99, ms | 21; 45 | 17; 3,015 | 19; 35 | 603; infinite |
| Elections | 1, for the killed leader | 0 | 0 | 0 |
| Slowest change during a replica fault, ms | 726 | | 85 | |
| Planner run with validation, p99, ms | 9.4 | | | 13.6 |
| Busiest replica, cores; MiB | 1.2; 227 | 2.0; 261 | 1.6; 260 | 3.5; 1,026 |

The 3,015 ms were an error of the metric. A change whose subscriber had hung produces no route, so it was timed until its session's
next change, 3 s later. Such changes no longer count.

## A session that floods

The rate limit had never been measured. It held per replica, so five replicas admitted five times as much. It came after parsing,
so a refused request of 1 MB still occupied a worker thread. And it counted `take_scene` as one operation. Each cell is the other
sessions' commit p50 and p99 in ms, on one 8-core machine.

| Operations per change | No flood | 2 | 99 | 20,000 |
|---|---|---|---|---|
| d86b1f4 | 6.2; 19 | 35; 77 | 306; 649 | Most were never saved |
| After, the worse of two runs | 6.6; 18 | 13; 34 | 10; 33 | 14; 247 |

Applied commands now charge a limit that every replica reads, a change counts by its cost, refusal precedes parsing, and a session
has at most 8 changes in flight per replica. These were measured only together. The burst still admits several of the largest changes
at once, and each blocks the state machine; that is the likely rest of the tail.

## The commit tail on machines

On 1,000 machines, reads had the same tail as commits, second by second, so the disk was not the cause. Every client used the first
replica, which led, and it sent 1 GB, mostly JSON, through the tunnel that carried its appends. After the leader was killed, the
election took 760 ms of the 1,125; the queued requests then arrived together.

Three alternating runs each, with 4-core directors and 4,050 control hosts:

| Variant | Commit p50, ms | Commit p99, ms | Busiest replica, cores | Sent by the first replica in run 1, MB |
|---|---|---|---|---|
| d86b1f4 | 12.5; 13.2; 17.0 | 27; 35; 40 | 0.88; 0.92; 0.92 | 573 |
| gzip, reads divided by session, no local apply before a follower's reply | 14.9; 10.6; 15.0 | 28; 23; 31 | 1.01; 0.83; 0.86 | 212 |
| The same with mimalloc | 11.1; 8.9; 14.8 | 20; 17; 30 | 0.82; 0.78; 0.81 | 230 |

Four appends in flight, with `broadcast_submitted_on_append`, were compared on 100 machines over the first 10 s, in which the same
machine led. The median gained about 1 ms. The tail did not clearly change; after the election it varied more between runs.

| Appends | Commit p50, ms | Commit p99, ms |
|---|---|---|
| Sequential | 9.1; 8.1; 8.9 | 19.5; 17.2; 20.4 |
| Pipelined | 8.4; 7.3; 6.9 | 27.3; 15.5; 15.7 |

## Memory in long runs

Runs of 30 s had hidden the cost of full histories. After 10 minutes on a starved machine, followers had about 400 MiB and the leader
up to 750. With updates expiring after 20 s and the snapshot buffer sized once, another machine had 297 and 341 MiB.

RSS still rose after 25 minutes. To separate filling from leaking, 15 sessions ran at ten times the rate for 28 minutes, at low
priority beside compilers. Followers had about 145 MiB at 15 minutes. In minute 19 the term rose from 1 to 10 and RSS by 20 to
90 MiB; it then stayed within 5 MiB for the last 7 minutes. **That run failed its check, and the script did not keep the violation.**
It now prints violations. A stall of the machine is the likely cause of the elections, but was not confirmed.

The limit of 8 worker threads rests on different scenarios, not on alternating runs: 4,000 hosts took 1.05 cores and 255 MiB with 8
threads, against 0.97 to 1.39 cores and 326 MiB or more with 32.
