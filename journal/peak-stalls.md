# Freezes on stalling machines at the peak load

## The question

At [the peak load](peak-load.md), sessions on stalling machines froze for up to 45 s, and those of 100 hosts for 25 s. How much of that is the product's, how much the
harness's, and by what mechanism? One machine cannot answer it: its hosts, clients and emulated network share the stalled cores, and a session of 100 fills it.

The smallest cluster that can has a tenth of the peak: 12 sessions of 26 on machines of 8 cores, and one session of 100 with one host on each of 100 machines of 1 core.
Stalls are injected into chosen machines, and on some only into the cores of the hosts, or only into those of the emulator and the clients.

The full size then answers a second question, which a tenth cannot: with these fixes, do all sessions on unstalled machines keep every promise for two minutes,
and what do the leader and the links between replicas need for 4,000 hosts with media? It takes the 155 machines of the earlier runs.

## A tenth of the size

`scripts/measure-peak`'s steps ran with the scenario's faults for 50 s. A real-time process blocked each chosen core at random times, from the first frame for 45 s.
*Before* is bfac9c6d, with seeds 1 and 2. *After* is 72c2f660, with seed 2 on other machines; it has the [expiry of restrictions](restriction-expiry.md), but not yet the
[rules for stalling hosts](stalling-hosts.md). The hypervisor took a median of 8% of these machines before and 1% after, which favors the later run. Each value is one session of 26.

| Stalled cores; share; longest stall | Freeze before, s | After | Full quality before | After |
|---|---|---|---|---|
| None | 0 to 0.5 in six | 0; 0; 0.6 | 0.98 to 0.99 | 0.99 |
| Emulator and clients; 30%; 150 ms | 2.5; 2.3 | 1.0 | 0.98; 0.97 | 0.99 |
| Emulator and clients; 60%; 150 ms | 4.9; 5.6 | 3.2 | 0.85; 0.89 | 0.92 |
| Hosts and stages; 30%; 150 ms | 5.4; 2.0 | 0.5 | 0.08; 0.26 | 0.99 |
| Hosts and stages; 30%; 600 ms | 2.4; 3.4 | 1.6 | 0.05; 0.01 | 0.88 |
| Hosts and stages; 60%; 150 ms | 34.7; 19.8 | 7.5 | 0.00; 0.00 | 0.54 |
| All; 30%; 150 ms | 3.3; 11.5; 7.1; 6.1 | 1.1; 0.4 | 0.08 to 0.35 | 0.98; 0.99 |
| All; 60%; 150 ms | 17.4; 28.6; 31.7; 13.0 | 14.8; 36.0 | 0.00 to 0.04 | 0.39; 0.07 |

The harness alone explains about 5 s of a freeze, and the product alone 20 s or more. With 60% of all cores blocked, a session needs more CPU time than is left.

In the session of 100, 14 machines had stalls, and no emulator ran. Its longest freeze was 31 s before and 20 s after. The directors' status, read every 2 s, showed three mechanisms:

| Mechanism | Evidence before | After |
|---|---|---|
| Stolen time became a CPU cap, which shed the host's own tracks | Two hosts that lost 22 and 37% to the hypervisor reported 1 Mbps, and their tracks were shed for 12 to 17 s | Nothing was shed |
| The stage took each stall for an overload | A publisher with 64% stalls delivered 75% of its audio but 24% of its video, and changed between renditions | Not solved where the stalls leave no CPU time: such a publisher lost 90% of its video for 15 s |
| Stalling hosts kept their relay work, and were declared down and up | They carried 4 to 8 Mbps throughout. One session had 257 plans, against 84 without stalls | Changed after this run |

I had expected the CPU cap to explain everything. It explained only the hosts that really lost their core: with injected stalls, the estimates of the traced sessions stayed above 14 Mbps, and nothing was shed in them. Two sessions of the first seed, which has no such trace, shed 16 and 149 subscriptions.
A long "freeze" is also not one still picture. Runs of missed frames under 500 ms apart count as one, and up to a fifth of the frames arrived within the longest of the session of 100.

## The full size

One run of 42f65c49 for 120 s after the warm-up, with seed 3, packets of at most 1,500 bytes, and machines of the sizes of [run 3](peak-load.md#three-full-runs), which lasted 50 s. No stall was injected.
This time the hypervisor stalled twice as many machines. Triples give the median session, the 90th percentile and the worst.

| | Run 3 | Now |
|---|---|---|
| **On machines that did not stall** | 104 | 63 |
| Those that kept every promise; that also met all gates; that missed no frame | 102; 74; 53 | 61; 43; 31 |
| Missed frames | 0.0026% | 0.0033% |
| Decodable freeze, ms | 0; 500; 1,667 | 33; 567; 1,340 |
| **On stalled machines;** those that kept every promise | 44; 12 | 85; 9 |
| Missed frames; longest freeze | 3.9%; 45 s | 4.5%; 73 s |
| **The two sessions of 100:** missed frames; longest freeze | 0.66%; 25 s | 3.4%; 28 s |
| The first leader: cores over the whole run; MiB | 2.4; 553 | 3.6; 1,129 |
| Between two replicas, Mbit/s in one direction | Not measured | 1.5 to 3.3 from the leader; 0.2 to 3.3 to it |

**This run shows no gain at full size, and misses the gate.** Two sessions on unstalled machines broke P2, with frames that a client read 507 and 527 ms after capture, and nine froze for over 500 ms.
P4, P7 and P8 held everywhere, and no change was lost. Hosts on two machines that lost 56 to 59% of their time applied changes too late (P1), in one small session and both sessions of 100.

### Where the time goes

| Unstalled machines | Limit | Half of the sessions | 90% | Last |
|---|---|---|---|---|
| Commit p50, ms | 35, one round trip to region B | 70 | 75 | 91 |
| Subscribe latency p50, ms | | 308 | 341 | 371 |
| First picture p99, ms | | 518 | 816 | 1,543 |
| Video delay p50, ms | About 48, as in [one show](where-the-time-goes.md) | 72 | 79 | 85 |
| Video delay p99, ms | About 89 | 133 | 184 | 242 |
| Audio delay p99, ms | About 53 | 83 | 127 | 160 |

Their median machine spent 33% of its time in programs, 27% in the kernel, 7% waiting for the hypervisor and 32% idle. None waited for a disk.

The last ones were last because their machines ran out of CPU time. A session with its harness needs 60% of a machine:

| Time that the hypervisor took | Machines | Median idle time | Emulator's lateness p99, median | Freeze: median; worst | Missed frames |
|---|--:|--:|--:|---|--:|
| Under 10% | 60 | 33% | 3 ms | 0; 4.2 s | 0.03% |
| 10 to 20% | 38 | 27% | 14 ms | 1.1; 13.6 s | 0.4% |
| 20 to 30% | 28 | 22% | 33 ms | 3.3; 15.0 s | 1.9% |
| 30 to 40% | 8 | 17% | 59 ms | 8.9; 34.6 s | 5.4% |
| 40 to 59% | 14 | 13% | 197 ms | 18.0; 73.5 s | 19% |

The ten longest freezes in the sessions of 100 all have their publisher or subscriber on the machine that lost 59%.

## What stands in the way

- **Freezes of 2 s beyond the stalls.** From 40% of stolen time the machine has too little left, and nothing makes a host cheaper then. Below that, every hop of a frame stalls on the same machine, the emulated network included.
  A run that separates these needs machines that are not shared, or half the density.
- **A leader of 1 core.** It took 4.1 while it led, as did its successor; a follower took 0.5 to 1.7. At a tenth of the size, it rose from 0.44 to 0.58 cores over the run, and from 159 to 229 MiB, on other machines.
  Each machine's harness reads its plan five times a second, which makes 740 requests, and the leader proposed 5,341 changes of host status. It was not profiled under this load, and the rise is untraced.
