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
has at most 8 changes in flight per replica. These were measured only together.

The rest of the tail was blamed on large changes that block the state machine. That guess was mostly wrong: the flooding client and
its 40 hosts took the directors' cores. Each cell is the other sessions' commit p99 in ms, one figure per run.

| Operations per change | Code | No flood | 2 | 99 | 20,000 |
|---|---|---|---|---|---|
| Everything on 8 cores | 0.1.1 | 12; 10 | 33; 22 | 25; 24 | 188; 83 |
| | 1eaefa3 | 19; 13 | 37; 22 | 27; 24 | 27; 15 |
| The same, `--idle-priority` | 0.1.1 | 11 | 16 | 14 | 17 |
| | b3d58f2 | 8 | 16 | 16 | 42 |
| | 1eaefa3 | 17; 13 | 19; 17 | 15; 15 | 14; 18 |
| Separate machines | 0.1.1 | 17 | 21 | 15 | 17 |
| | 1eaefa3 | 15 | 18 | 18 | 19 |

The machine's speed drifted between rows, so compare within a row. Two changes concern the last column:

- A refusal precedes reading the body, and its delay grows with the body. That cut the refused requests from 18,707 to 2,401. The flood
  added 0.24 cores to each follower before, and 0.07 after.
- All five replicas admitted a large change when the limit reopened. The leader now commits one at a time and reuses its decoded form,
  which is the difference between b3d58f2 and 1eaefa3 here.

## 40,000 simultaneous joins

The replicas' logs showed the sequence. Heartbeats waited for over a second in a run queue full of TLS handshakes. Replicas then
replaced their silent connections, whose handshakes queued behind those of the hosts. Hosts that were refused came back with another
handshake. Each step below is cumulative, with hosts and directors on one 8-core machine.

| Step | Result |
|---|---|
| 0.1.1 | The leader lost its majority repeatedly |
| Raft and its sockets on their own thread; queued hosts stay connected; a semaphore around each handshake | The leader stayed, in this and every later run. The run did not start. P-384 arithmetic took 65% of all CPU time |
| A P-256 certificate; the library's default was P-384 | The run did not start |
| At most 64 connections between `accept` and their handshake, in place of the semaphore | No host joined. P-384 still took 35%, as the provider's first key exchange group, and the clients' search for a free port 36% |
| X25519 first | 7 hosts joined |

That machine cannot run 40,000 clients. A host starts another attempt each second, all from one address, and the clients had 79% of
the CPU time while the listen backlogs were empty. A backoff of those attempts would also delay the recovery from a partition, and was not built.
On a loaded 32-core machine all hosts then joined without an election, but changes were left unanswered at the end of the run.

One run each with five 8-core directors and the hosts on eight other machines; the steps were not measured alone there:

| | Hosts up after 30 s; 40 s | Leader lost its majority | CPU s of the leader; of each follower |
|---|---|---|---|
| 0.1.1, with a P-256 certificate | 14,804; 34,804 | Once | 229; 146 to 159 |
| 1eaefa3 | 40,000; 40,000 | Never | 160; 75 to 81 |

### The thread's effect at 4,050 hosts

A thread for Raft had gained nothing when first tried. This one also owns the replica sockets, and on 8 shared cores it took the
leader from 11,000 to 5,900 context switches a second and from 1.22 to 1.13 cores, in one run each. With 4 and 2 worker threads
instead of 8, it took 1.15 and 1.08 cores. Three alternating runs gave 1.33, 1.36 and 1.31 cores for 0.1.1, and 1.15, 1.18 and 1.15 for 1eaefa3.
On its own 8-core machine the leader went from 1.67 to 1.23 cores.

The remaining profile is flat: the Raft thread has 30%, the planner 0.16 cores for 100 runs a second, and writing and syncing the log 12%.

### The thread's effect at 25,000 hosts

`fleet-headroom` had a commit p99 of 56 and 53 ms on a busy machine, where 0.1.1 had 10 ms on an idle one, so the single thread was
suspected. Two alternating runs without media, with 8-core directors on their own machines, showed no regression. The comparison was not
repeated on one machine. The leader's Raft thread was 47% to 54% busy, so it would saturate at about twice this load.

| | Commit p50, ms | Commit p99, ms | Leader, cores | Largest replica, MiB |
|---|---|---|---|---|
| 0.1.1 | 19; 20 | 50; 46 | 3.6; 3.4 | 944; 1,015 |
| 2a21bc8 | 14; 13 | 34; 29 | 3.4; 3.4 | 693; 684 |

One follower lost 14% to 16% of its time to the hypervisor in the runs of 0.1.1, and none over 7% in the others.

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

RSS still rose after 25 minutes, which looked like a leak. Runs of 60 minutes, each on its own 8-core machine, showed a plateau:

| Leader RSS, MiB | 10 min | 20 min | 30 min | 40 min | 50 min | 60 min | Peak (`VmHWM`) |
|---|---|---|---|---|---|---|---|
| 0.1.1 | 370 | 435 | 445 | 445 | 447 | 447 | 542 |
| b3d58f2 | 261 | 333 | 337 | 342 | 343 | 348 | 359 |

The histories fill for about 20 minutes, and three other things grew with them. The log in memory was compacted only at the snapshot's
size; it now is at half of it. A snapshot was encoded into one buffer, a peak that samples a minute apart had missed; it now streams
to disk, which accounts for the 84 MiB less between plateau and peak. And a connection's codec kept a buffer as large as the largest
snapshot that it had carried. The history also holds its operations encoded now. The shares of log and history were not measured alone.

At 1eaefa3, a follower's disk was deleted after 22 minutes. The transfer took the leader from 352 MiB to a peak of 545 and back to 367:
it held the snapshot and the frame that contained it. [Streaming](#streaming-the-snapshot) removed both.

One accelerated run of 28 minutes, at low priority beside compilers, went from term 1 to 10 in a minute and **failed with a violation that
the script did not keep**. It now prints the report. Runs of about a minute tried to reproduce it:

| Condition | Final term of 0.1.1; 1eaefa3 | Result |
|---|---|---|
| 100 busy loops, directors at nice 15 | 4; not run | Passed |
| 600 busy loops, nice 15 | 3; 1 | Passed |
| 100 busy loops, `SCHED_IDLE` | 1; not run | Passed |
| Every process stopped at random for up to 5 s | 8; 11 | Failed P1; P4 held. Each listed violation is a host that applied a change after the propagation limit |

The last row has the same rise of the term. The checker excuses only recorded faults, so a stall of seconds breaks that limit.
That is the likely explanation, not a proof.

The limit of 8 worker threads rests on different scenarios, not on alternating runs: 4,000 hosts took 1.05 cores and 255 MiB with 8
threads, against 0.97 to 1.39 cores and 326 MiB or more with 32.

## Streaming the snapshot

A request per chunk would have needed a new replica protocol. Avoiding only the second copy would still cost one snapshot per follower.
The state is the last field of its frame, so the leader now writes the frame's prefix and then each stored chunk as the socket accepts it.

One run each sent 118 MiB, the histories of 520 sessions, to an empty follower of the other release:

| Leader | RSS before; peak, MiB | Slowest read at the leader, ms | Follower ready after, s |
|---|---|---|---|
| 0.1.2 | 398; 620 | 91 | 1.9 |
| Streaming | 404; no rise | 10 | 1.6 |

The slow read matches the copy into the frame, which ran on Raft's thread. The receiver still buffers the frame; it peaked at 256 MiB.

## Attempts on the leader's last 15% of CPU

A call-graph profile of 0.1.2 at 4,050 hosts, with about 450 log entries a second:

| Work | Share of the leader's samples |
|---|---|
| Writing and syncing the log | 12% |
| Threads going to sleep and waking | 12% |
| Connections to the followers | 11% |
| Planner and validator | 11% |
| Reports and the leader's timers | 9% |
| HTTP API | 9% |
| openraft's core and replication | 6% |
| Applying entries | 5% |

Each variant ran for 16 s at the same time as an unchanged reference, on one loaded machine. The reference took 1.04 to 1.20 cores.
Cells list one figure per run.

| Variant | Leader CPU | Other effect |
|---|---|---|
| An applied command wakes only the event loop of its session | 0% | |
| Two event loops instead of four | 0% | |
| Idle blocking threads exit after 50 ms | +1% | |
| Periodic reports wait 50 ms instead of 10 | 0% | |
| An append that only advances the commit index waits 2 ms for the next | +1%; -2%; +1% | |
| Commands above 2 kB are compressed | +1% | 45 MiB less RSS; changes the stored format |
| The first and fourth rows, frames without field names, no heartbeat beside appends, and no trial decoding of a proposal | -4% | The last removes a safety check |
| 4 worker threads instead of 8 | -2% | 28 MiB less RSS |
| 2 worker threads | -5% | 63 MiB less RSS; too few for 25,000 hosts |
| Writes wait 1 ms for a batch (`api_batch_linger_ms`) | -6% | Commit p50 rises by 1.3 ms |

The `dist` profile, from which releases are packaged, took 0.98 and 0.94 cores beside 1.04 and 1.01 for the `release` profile.

No variant was adopted: those without a cost gain nothing, and together they would barely reach the goal. `TOKIO_WORKER_THREADS=2` selects the
smaller runtime. Moving the leader's hosts to the followers would save more, but would disconnect them after each election; it was not built.

## Attempts on the commit tail

On 4-core directors behind tunnels with MTU 1,500, TCP measured round trips of 2.4 to 3.4 ms, and a sync of five pages took 1.1 ms, or
2.2 ms at p99. Two round trips and a sync thus take about 7 ms of a median of 10.
The guess was that scene changes and their plans, of 13 kB and more, make the tail. One run of 20 s each, in this order, refuted it:

| Variant | Small changes, p50; p99, ms | Scene changes, p50; p99, ms | Cores that the hypervisor took from the leader |
|---|---|---|---|
| Reference | 10.0; 17.4 | 12.6; 24.8 | 0.08 |
| CUBIC instead of BBR | 12.6; 24.3 | 17.1; 30.7 | 0.23 |
| Compressed commands | 12.1; 21.9 | 14.9; 24.6 | 0.21 |
| Delayed commit index | 9.3; 16.5 | 12.2; 19.6 | 0.14 |
| The crew writes to a follower | 11.4; 20.5 | 13.9; 21.0 | 0.13 |
| 2 worker threads | 8.7; 15.2 | 10.7; 17.5 | 0.08 |
| Reference | 10.0; 17.3 | 12.3; 19.7 | 0.20 |

At 25,000 hosts on one machine, the leader's Raft thread ran for 58% to 66% of the time and waited for a CPU for the rest. Applying entries was
40% of its work, so batches above four entries or 6 kB were moved to another thread. With 8-core directors on their own machines, that gave
small changes a p99 of 18 and 27 ms, against 38 and 20 ms in alternating runs without it. It was not adopted. On one machine the tail follows the other load:
without any of these changes, `fleet-headroom` had a p99 of 38 and 40 ms once the compilers had stopped.

## Surges and memory in 0.3.0

Release builds on an idle 32-core machine, one figure per run; the builds did not alternate.

| | `fleet-surges` commit p99, ms | `fleet` commit p99, ms | `fleet` leader, cores |
|---|---|---|---|
| Before | 111; 135 | 9.8; 8.6 | 0.97; 0.95 |
| The leader decodes a command once, and keeps 16 appends in flight | 123; 95 | 6.8 | 0.98 |

The surge's tail is the scene change of all 150 sessions in one instant; every other change took at most 31 ms. The guess was that decoding on the one
thread that applies entries makes that tail, but the gain is within the noise. The next suspects are the rest of that thread's work, and the 4,000 updates
that share the replies' threads. Neither was measured, so the goals of 50 ms and 0.5 cores are missed.

Two runs of the whole fleet for an hour failed to start on a busy machine: the crew expanded the scenario past its start time. Instead, 4 sessions of 27 hosts took
3,900 changes and 16,900 edits each in 20 minutes, which is over 3 hours of the reference load. RSS in MiB, of a development build:

| Minute | 1 | 5 | 10 | 15 | 20 |
|---|---|---|---|---|---|
| First replica | 98 | 130 | 140 | 146 | 149 |
| The others | 90; 86 | 117; 115 | 123; 122 | 124; 125 | 126; 123 |

Two replicas are nearly level from minute 10. The first still gained 0.6 MiB a minute, so this shows no plateau for it. By design, each idempotency key also leaves 8 bytes for as long as its session lasts.

## The rules in 0.3.0

Manifest changes, failures and changes of uplinks or encoders start a planner run at once, failures first. Retirements and changes of links wait briefly.

| Internal limit | Value |
|---|---|
| Planner runs per session | 20 a second, in bursts of 60 |
| Dry runs, per replica | 2 in their first 500 ms, and 2 longer ones. A run ends when its connection closes |
| Parsing of bodies over 64 KiB, per replica | 2 at a time, each with a tree of up to 160 MiB |
| Log entries over 256 KiB | The leader commits one at a time |
| Joins, per replica | 32 commits at a time; further hosts stay connected and wait |
| A refusal by the rate limit | Takes 250 ms, and as much again for each 64 KiB of the request, up to 3 s |
