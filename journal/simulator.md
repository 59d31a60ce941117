# One workload and one network model for two engines

Runs of 40 processes cannot be repeated exactly, so a rare missed frame cannot be debugged there.
The simulator replays one from its seed. These choices were reasoned, not compared by measurement.

- **A modelled log instead of Raft.** Raft needs an async runtime and has its own seeded tests. Media
  depends only on its timing. The cost is that disk faults are plain crashes here.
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
| Transparent huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`). Left to the user: it would apply to the daemons too | 16.6 |

The queue and network model are now under a tenth of the time and the checker about 2%, so neither was
tuned further. The rest is the product: the 10 ms sweep over all streams (14%), allocation (9%), and
about 1 s of handshakes. The windows would also allow one thread per host; seeds run in parallel instead.
