# One workload and one network model for two engines

Runs of 40 processes cannot be repeated exactly, so a rare missed frame cannot be debugged there.
The simulator replays one from its seed. These choices were reasoned, not compared by measurement.

- **A modelled log instead of Raft.** Raft needs an async runtime and has its own seeded tests. Media
  depends only on its timing. The model has [a stored log per replica](simulated-disks.md).
- **Jitter keeps order on each path.** Independent 2 ms jitter on datagrams sent 0.4 ms apart would reorder
  most of a keyframe, which a queue on one route does not do. Reordering is a separate parameter.
- **Encoders ignore keyframe requests by default,** so that the offered load does not depend on the
  system under test.
- **Real encryption stays on,** so that handshakes and replay windows meet the same faults as the rest.

## Speed

Forty hosts cost 2.2 CPU-s per simulated second. The profile was flat, with no function over 4%, and the
time was in first accesses to memory: consecutive events belonged to different hosts. Each figure is one
run of `relay-failure --duration 5s` (9 s of media) on a loaded 32-core AMD EPYC.

| Change, each by itself | CPU-s |
|---|---|
| One event queue in time order | 20.2, 20.4 |
| One queue per host, each run for the shortest link delay (7 ms). Chosen | 13.3 |
| Transparent huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) | 16.6 |

The queue and network model were then under a tenth of the time and the checker about 2%, so neither was
tuned further. The rest was the product: the 10 ms sweep over all streams (14%), allocation (9%), and
about 1 s of handshakes. The windows would also allow one thread per host; seeds run in parallel instead.

## Cache misses

The remaining time was again in first accesses. A host touches a stream or a link about once per frame, and 39 other hosts
evict it in between. Forwarding one fragment followed about ten pointers, one after the other.

Each row compares two builds that ran at the same time on the loaded machine, in one to four pairs of runs with 8 or 12 s
of media. Both builds of each row wrote identical reports for `relay-failure`.

| Change | CPU time saved |
|---|---|
| Segments and route positions inline (`SmallMap`), frames in a ring indexed by number; mimalloc with small pages | 29% |
| Huge pages | 7% |
| Encryption in place, one buffer per published frame, an inlined link status, unsorted inputs per node with prefetching | 10% |
| Reused datagram buffers, one allocation per delivered frame | 6% |
| Arrays instead of B-trees for link timers, streams and delivered tracks | 2.5% |

Two runs of one build differed by up to 9% on different cores. For the last row, both builds were therefore pinned to one
core with `taskset`, and four pairs agreed within 1.5 points.

`lab run steady --engine sim` plays 34 s. These are its CPU seconds, checks included, on two idle 32-core virtual machines:
the median and range of 4 and of 3 runs. The new commits also contain protocol changes.

| Build | `82fc73f` | `fe3e21d` |
|---|---|---|
| Before: `d86b1f4` | 24.3 (22.0-24.8) | 18.7 (17.9-19.6) |
| With glibc's allocator | 19.4 (17.1-19.8) | not run |
| **`--release`** | 15.2 (14.2-15.8) | 13.4 (12.8-13.5) |
| `--profile dist` | 13.5 (12.8-14.7) | 12.2 (11.4-12.7) |

That is 2.2 to 2.5 times real time. We aimed to halve the CPU time, and reached a factor of 1.4 to 1.6 on idle machines
and about 1.75 on the loaded one, where other processes evict the shared cache.

No function is over 5% now. Encryption takes 10%, the handshakes 3% (over 10% of a run of 12 s) and the checker 2%.
The 10 ms pass over all streams stays, at about 6%: a deadline per stream would have to repeat every rule of repair.

## Each change by itself

The builds of the [host's ablation](host-cpu.md#each-change-by-itself) also ran `lab run steady --engine sim --seed 2 --duration 6s`,
in 89 rounds of four, with 18 to 24 runs each. The unchanged build took 4.91 (4.21-7.43) CPU-s in 64 runs.

| Removed | Added CPU time, % (95% bootstrap interval) |
|---|---|
| mimalloc, with its huge pages | 17.4 (14.0 to 21.0) |
| `SmallMap` | 3.7 (0.1 to 6.8) |
| Frames in a ring | 2.4 (-1.6 to 5.4) |
| No encoding of an unused advertisement | 0.3 (-2.8 to 3.6) |
| One buffer per published frame | 0.0 (-2.4 to 2.4) |
| Encryption in place | -0.8 (-5.2 to 2.4) |
| Link timers in an array | -1.0 (-3.2 to 1.1) |
| One allocation per delivered frame | -1.2 (-3.6 to 1.3) |
| Linear search in a short `SmallMap` | -1.4 (-4.3 to 1.7) |
| An inlined link status | -2.2 (-5.7 to 1.1) |
| All but mimalloc | 11.7 (8.7 to 16.2) |

One thread varies far more than 40 processes. Three builds whose simulator code was unchanged measured -3.4, -0.8 and 0.6%,
so only the first and last rows are clearly beyond noise.
