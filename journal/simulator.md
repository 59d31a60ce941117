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
