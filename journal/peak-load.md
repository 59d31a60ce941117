# The peak load

[A later run](peak-stalls.md) traces the freezes on stalling machines.

## The question

Do the promises hold with the real reports and failures of 4,000 media hosts at once, on one group in three regions?

One machine cannot answer it. A host of the real show takes 0.09 cores, and its client and emulated network 0.05 more: a session of 26 took 3.5 cores.
So 4,000 hosts need about 560 busy cores, and 32 cores hold 230 of them. `fleet` has 4,000 hosts on one machine, but they carry no media,
so they send no loss, estimate or incident, and no plan of theirs is ever tested by frames.

## The size

| Option | Result |
|---|---|
| 40 machines of 8 cores, 100 hosts each | The first guess, from a measurement without encryption, emulator or codec model. They would need 14 cores each |
| Two sessions on each machine of 8 cores | 88% CPU. The emulator is then late, and the run measures the harness |
| One session on each of 148 machines of 6 cores | I expected 60% CPU. The rehearsal showed 68 to 91% |
| **The same with 8 cores** | 50 to 77% in the rehearsal, and 90% on one machine, stolen time included. No larger machines could be had |
| A session of 100 on one machine | It needs 14 busy cores, and these machines have at most 8 |
| **The two sessions of 100 spread over the same 148 machines** | No further machine. They use the real network with added delay, kernel caps and real pool machines |

A rehearsal at a tenth of the size and the same density comes first. The steps were tested before that in 11 network namespaces of one machine.


Replicas 0 and 1 are region A, 2 and 3 region B, and 4 region C, with round trips of 35, 100 and 125 ms. The hosts of the large sessions are 50 ms
apart, with 4 ms of jitter and 0.1% loss, and 30 ms from the two pool machines; they have no added delay to the replicas. All traffic passes
through tunnels that use the machines' own cores, and processors differ by up to a factor of two. At 5 s one pool machine hangs and each small
session's relay node dies. From 12 to 15 s the busiest relay of every session hangs. From 22 to 32 s region A, which had the leader in each run, is cut off.

## Rehearsals

| Attempt | Result |
|---|---|
| 1 | Void. The lab reserved ports inside these machines' ephemeral range, and 2 of 15 sessions did not start. It now reads that range |
| 2 | Void. A queue of the killed first attempt remained |
| 3, with 6 cores | 13 of 15 sessions kept every promise. The other two ran on machines that lost 24 and 39% of their time to the hypervisor |
| 4, with 8 cores | The same, with 21 and 45%. The leader took 0.29 cores |

The first attempt also showed that a session gets pool machines while its hosts are still joining, and keeps them for a minute. The pool now starts after the joins.

## The first full run failed

All 148 small sessions missed frames, and 126 broke a promise. Changes were saved in 0.1 s, but their subscriptions started seconds later.

A planner run for any change of 4% in any host's uplink estimate had the priority of a failure, and priorities were strict. With 4,000 estimates such runs
kept both workers busy, and a session with a manifest change waited until one of its own estimates happened to move. One session takes 0.7% of a worker
(2.3 runs a second of 3 ms), so neither one machine nor the rehearsal fills the workers. `fleet` could not show it, because its hosts report constant estimates.
The cause is read from the code and from the spread between sessions; the first run had no log of planner runs.

| Option | Result |
|---|---|
| Delay runs for estimates by 2 s, as for link quality (reasoned) | Fewer runs, but it changes every single session's reaction to its uplinks |
| More workers alone (reasoned) | Moves the limit, and changes starve again beyond it |
| **A queue by deadline, with a slack of 0, 0.1 and 2 s for failures, changes and routine; an estimate is a failure only below its planned load and reserve** | Chosen. A session alone is planned at the same times as before. The two parts were not measured separately |

That left a second question for the same machines: does the fix end it, and are 4 cores enough for a replica?

## Three full runs

Each has 4,000 hosts with media and 148 relay nodes, for 50 s after a warm-up of 10 s. Runs 2 and 3 used other machines than run 1, and run 3 another seed.
A machine is *stalled* if its network emulator, which runs beside the hosts, was once 100 ms late; its whole session, clients included, then stops too.
I chose that threshold after the rehearsals. Triples give the median session, the 90th percentile and the worst.

| | 1: before the fix | 2: after | 3: after |
|---|---|---|---|
| Cores of each replica | 4 | 4 | 8 |
| Leader: cores used; MiB; time stolen from its machine | 1.7; 490; 8% | 1.8; 587; 33% | 2.4; 553; 17% |
| **All 148 small sessions:** missed of 139.5 million frames | 2.94% | 1.53% | 1.18% |
| Those that kept every promise | 22 | 107 | 114 |
| **On machines that did not stall** | 128 | 107 | 104 |
| Those that kept every promise; that also met all gates; that missed no frame | 21; 0; 0 | 103; 3; 16 | 102; 74; 53 |
| Missed frames | 2.75% | 0.036% | 0.0026% |
| Decodable freeze, ms | 7,100; 12,140; 15,520 | 433; 1,133; 3,667 | 0; 500; 1,667 |
| Subscribe latency p50, ms | 1,748; 3,234; 9,996 | 541; 798; 1,184 | 267; 334; 418 |
| First picture p99, ms | 5,186; never; never | 1,006; 1,449; 2,306 | 474; 704; 1,144 |
| Commit p50, ms | 119; 180; 296 | 85; 105; 126 | 58; 73; 89 |
| **On stalled machines** | 20 | 41 | 44 |
| Their median stolen time | 26% | 30% | 29% |
| Those that kept every promise | 1 | 4 | 12 |
| **The two sessions of 100:** missed of 7.7 million frames | 1.37% | 1.27% | 0.66% |
| Their longest decodable freeze, s | 5.3 | 28.9 | 24.8 |
| Their subscribe latency p50, ms | 2,302 | 1,030 | 472 |

No run lost a saved change, aired a wrongly edited frame or delivered a frame to a host without a subscription (P4, P7, P8). P6 was not checked, because no host had a limit.
The first change after the cut was saved after 1.1, 0.9 and 1.3 s. A session submits a change only every 3 s, so its own figure is up to 4.3 s.

## Where the time goes in run 3

| | Limit | Half of the sessions | 90% | Last |
|---|---|---|---|---|
| Commit p50, ms | 35, one round trip to region B | 58 | 73 | 89 |
| Video delay p99, ms | | 136 | 180 | 325 |
| Audio delay p99, ms | | 86 | 127 | 225 |

These are the sessions on machines that did not stall. Their median machine spent 31% of its time in programs, 28% in the kernel, 10% waiting for the hypervisor and 27% idle.
The first leader ran the planner 300 to 400 times a second, for 2.3 ms in the median and 8.9 ms at the 90th percentile. On 4 cores it managed 105 to 165.

The last ones were last because their machines stopped:

- The two P2 violations on machines that did not stall are frames that a client read 506 and 525 ms after capture. Those machines lost 27 and 42% of their time, and their emulators were 90 ms late.
- The large sessions have hosts on all 148 machines. The longest freezes of run 3 are of two publishers on the two machines that lost 64% of their time. The report lists only the first violations
  of each promise, so the others are not traced. **A session of 100 has therefore not kept every promise at the peak.**
- Of the 30 sessions that missed a gate on a machine that did not stall, 22 missed that of the first picture, and 10 that of the freeze. Five of those freezes began with the cut of the region.

## A replica that returns

In runs 1 and 2, three hosts in all applied a change too late (P1), 8 to 9 s after region A returned. The log of one shows the cause: it moved to a nearer replica that had
a leader again but was still applying its backlog, and its join failed after 5 s. Such a replica now invites hosts only after a linearizable read has completed.
A consensus simulation tests that; the full run was not repeated with it.

My first version also watched the leadership in groups on one site, where no host moves. `a_leader_whose_full_size_packets_are_dropped_is_replaced` then failed on
seed 5, and on no other of 240. I blamed the read, wrongly: it failed without it too. The additional watcher had only changed the seeded order of wake-ups, and so exposed a
rare older weakness. The leader's heartbeats reached its two followers in turns, so that each time the one with the longer log campaigned, the other still honored the lease,
and nothing was saved within the test's 5 s. Groups on one site no longer watch, which restores the earlier order. **That weakness is not fixed.**

## Not done

A run on machines that are not shared, more than one minute of load, real codecs, and a pool that all sessions depend on.
