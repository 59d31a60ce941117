# Runs on many machines

## Collecting the recordings

A host at the reference load records 960 frames a second, about 33 kB by the size of a record. For 993 hosts and 49 s that
is 1.6 GB, and one transfer from the machines was limited to 64 MiB.

| Option | Size | Decision |
|---|---|---|
| A summary per subscription | Not built | P2 and P4 compare each delivery with the publisher's record and with other subscribers, so a summary weakens both |
| Lossless columns per stream: differences, byte planes, zlib | 2.5 kB/s | Chosen; the checker is unchanged |

The remaining bytes are mostly arrival times and video frame sizes. The crew's file is the largest, 7 to 12 MB for 150
sessions. Checking stays on one machine.

## Faults and clocks

Each supervisor selects the busiest relay from its own read of the plan, so the lab needs no command channel between machines.

The report's clock error was twice the worst single measurement, which any stalled machine would set. The reader now prefers a
more accurate neighboring measurement. The gain of this alone was not measured.

## The collapse on one-core machines

Two-core machines agreed with the simulator at once. The rehearsal with 93 one-core hosts did not. Each row is one run of 45 s
on the same machines. The cap is an `htb` class inside each machine, and the round trip is 48 ms.

| Code | Burst of the cap | Video on time | Longest freeze, s | Round trip that hosts report, p10, ms | Median uplink estimate, Mbps |
|---|---|---|---|---|---|
| e929bab | 6 kB | 83.0% | 45.0 | 27.8 | 25.0 |
| 10a07c7, whose pacer credits late wake-ups | 6 kB | 91.9% | 10.7 | 15.3 | 21.0 |
| 10a07c7 | No cap | 99.99% | 0.8 | 41.7 | 25.0 |
| 96c821a, with the clock read after each receive | 6 kB | 94.0% | 11.1 | 49.8 | 20.6 |
| The same | 125 kB | 99.88% | 2.5 | 48.6 | 25.0 |

The commits also differ in other changes. A sixth run is void, because its start time had passed when five players began.

1. **A bug in the host.** The driver read its clock before `recvmmsg`. After a preemption in between, datagrams were dated before
   their arrival. That lowered the minimum delay of their links, which rises by only 1 ms a second. The simulator cannot show
   this, because its hosts take no CPU time. The fix restored the round trips. The guess that it would end the collapse was wrong.
2. **An error in the set-up.** The hypervisor stopped the busy machines for 25 to 40 ms at a time, 15% of the time in the median.
   A cap inside the machine stops too, and with a burst of 2 ms it never sends what it missed, so the lower estimates were
   right. A burst of 40 ms restores the capacity. P6 is checked ahead of the cap in either case.
3. **A weakness.** With that reduced capacity, repairs raised wire bytes from 1.09 to 1.24 per payload byte, and only 33
   subscriptions were reported as shed. [congestion.md](congestion.md) has the change that followed.
4. **The 2.5 s freeze broke P5.** Two consecutive stalls of 70 to 100 ms on a publisher's machine preceded the shedding of one
   of its video tracks. The first probe came 1.2 s after a decrease of the estimate; 5da4d31 probes earlier.

## 1,000 machines

The one run used b036f3e, which precedes both changes, and broke P3 in the same way as item 4. A publisher's machine lost 33%
of its time to the hypervisor and stalled at 8.5 s. Its session's busiest relay hung at 8.56 s. The publisher's estimate
decreased once in the run, and four of its video subscriptions were reported as shed from 8.9 to 11.9 s. The run was not traced, so
the share of the hang in that is unknown. Only one other host reported a decrease.

The recordings took 151 MB. `lab check` needed 167 s and 6.5 GiB on one core.

| | 1,000 machines, b036f3e | 100 machines, 96c821a with the fix of b036f3e |
|---|---|---|
| Hosts with media; their sessions and relay failures | 993; 25 | 93; 3 |
| P1, P2, P4, P6, P7, P8 | held | held |
| P3 | **broken on 4 subscriptions** | held |
| P5 | held | **broken on 4 subscriptions** |
| Missed frames | 4,699 of 34,294,599 | 2,936 of 3,192,392 |
| Longest freeze, ms | 3,366 | 2,500 |
| Delay p99 of audio; video; keyframes, ms | 54; 138; 194 | 75; 175; 219 |
| Clock error bound, ms | 12.8 | 3.9 |
| Commit p50; p99, ms | 16; 150 | 20; 51 |
| Changes resume after the leader is killed, ms | 1,125 | 950 |
| Elections | 1 | 1 |
| Busiest replica, cores; MiB | 1.05; 212 | 1.07; 210 |
| CPU use of a host's machine, median; maximum | 51%; 87% | 59%; 86% |

## After stalls stopped lowering the estimate

Nine checked runs on 100 machines, with 93 media hosts, kept every promise and shed nothing. The first six preceded keyframe parity; cells list seeds 1, 2 and 3.

| Appends | Missed frames | Longest freeze, ms | Commit p99, ms | Changes resume, ms |
|---|---|---|---|---|
| Sequential | 2; 0; 371 | 67; 0; 140 | 23; 35; 17 | 755; 886; 871 |
| Pipelined | 0; 0; 0 | 0; 0; 0 | 19; 16; 57 | 787; 720; 670 |
| Pipelined, 58de774, seeds 4 to 6 | 0; 3; 0 | 0; 33; 0 | 40; 22; 21 | 815; 822; 915 |

Five runs are void, all through errors in operating them:

| Runs | What happened |
|---|---|
| Three on 100 machines, a7c73c2 | The crew's recordings were not collected, so no promise could be checked. The hosts' 10.6 million deliveries have no gap between 0.5 and 2.7 s; longer ones look like subscription changes. |
| Two on 487 machines, 58de774 | All 480 media hosts joined in the first. In both, the start time had passed, by 24 and 60 s, when the command arrived, so no frame was sent. |

The start time of those two was chosen in advance, outside the machines. In the nine checked runs, the crew's machine chose it
after `lab prepare` and distributed it with the invitations.

## Injecting the stalls

Those runs depended on the hypervisor to stall a host. For 2a21bc8, hosts had two cores, and a `SCHED_FIFO` loop took both cores of six
machines at the same moments: for 25 to 40 ms, and one time in ten for 70 to 100 ms. It measured 31% to 33% of the time on three, and 49% on
three. Nothing was shed, and 10 frames were missed. This stalls the host, its client and its tunnel, but unlike a hypervisor not the kernel.
Nine of the ten runs of that commit passed; none was void or repeated.

Two rehearsals with seed 1, on a build from minutes earlier, failed:

| Scenario | Failure |
|---|---|
| `fleet-replica-loss`, with stalls injected on two hosts | The promises held and nothing was shed, but 456 frames were missed, with freezes of up to 600 ms. The worst began at one moment, on tracks of publishers without injected stalls. The run was not traced. |
| `fleet-surges` | False P1 violations. On separate machines nothing records the hangs of control hosts. For the measured runs, the 199 hangs in the roster were added with `lab record-fault`. |

Seed 901 of `fleet-replica-loss` missed its gate. The scenario adds two subscriptions 0.5 s after a replica falls silent, and the publisher
of one applied that version 2.03 s after its submission. A host picks its replica at random and leaves a silent one after 2 s, so this is
expected in about two runs of five. In 0.1.3, subscribers also announce new subscriptions to the publisher.

## Earlier runs on 40 machines

Commits 595ed9a (seed 3) and e929bab (seed 1) missed none of 8.5 and 8.4 million frames. Video p99 was 117 and 126 ms, and the longest
delivery gap 242 and 263 ms. The simulator gave 127 and 288 ms for the second run. Commit 345e4ad (seed 5) also missed none, with
115 and 239 ms.

## Removing the manual steps

Three runs were void because a start time chosen by hand had passed, and one rehearsal failed because nothing recorded the hangs of control hosts.

| Problem | Options | Decision |
|---|---|---|
| Start time | A barrier of all parts needs their number. A file needs a way to copy it in time. | The crew sees in the plans that all hosts have joined, and stores a time in the reference clock, which every part already reaches |
| Faults of control hosts | The crew could record them from the scenario, even if no shard applied them | Each host records its own, also in `lab run` |
| Disk faults of replicas | A script with signals loses no unsynced write, and records no CPU time | The supervisor applies them with the code of `lab run`. It deletes only a directory that its own option names |

That work exposed a bug. A supervisor knew only its own replica's role, so while replica 0 led, every follower took replica 0 for the
victim `follower` and nobody applied the fault. Supervisors now ask all replicas.

## The runs of 0.1.3

`docs/performance.md` has all twelve runs of 722a528; none was void or repeated. Seed 901 of `fleet-replica-loss` passed. That alone does
not prove the fix, because the publisher may have used another replica this time.

Seed 923 failed. One host logged 11 pauses of its process within 12 s, and the leader marked it down and up five times. Its machine lost
12% of its time to the hypervisor over a period that covers most of them; machines that lost 30% in short stalls kept their promises.
The cause of the pauses is inferred from the recording:

- The machine as a whole did not pause. The supervisor's samples have gaps of at most 207 ms, and the CPUs were 38% idle.
- The host did not spin. It used 0.11 to 0.22 CPU seconds in each second, against 0.10 afterwards.
- The pauses began with the first frames, and ended when the host's RSS stopped growing, at 32 MB from 22. That fits a wait of about
  3 ms for each new page.

The host lengthens such a stall: it reads up to 8,192 datagrams before it sends, delivers or frees anything. A time limit on that loop
was not tried. It might end the stall sooner, but a relay that is slow instead of silent is repaired later. With the stall added by
`lab record-fault`, none of the other 930,171 frames was missed.

In `repeated-failures`, a publisher applied the first change 1.1 s after the restarted group had saved it, and a subscriber 0.2 s after.
A host waits up to 0.8 s between attempts to reconnect, so a subscription that was queued during an outage can start after its 1 s limit.
