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

The changes for 3 and 4 have not run on one-core machines.

## 1,000 machines

The one run used b036f3e, which precedes both changes, and broke P3 in the same way as item 4. A publisher's machine lost 33%
of its time to the hypervisor and stalled at 8.5 s. Its session's busiest relay hung at 8.56 s. The publisher's estimate
decreased once in the run, and four of its video subscriptions were reported as shed from 8.9 to 11.9 s. The run was not traced, so
the share of the hang in that is unknown. Only one other host reported a decrease.

The recordings took 151 MB. `lab check` needed 167 s and 6.5 GiB on one core.
