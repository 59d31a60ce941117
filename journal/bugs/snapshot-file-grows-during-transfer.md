# The snapshot file grew during a slow transfer

- **Found by** an independent tester (a model), in a review of an earlier fix. It grew by one snapshot every 5 to 7 s.
- **Cause.** A transfer holds a read transaction, so redb reuses no page, and a snapshot was written after each second of replay time.
- **Fix.** Replay time causes no snapshot while one is open. A restart during a transfer can therefore replay for longer. The limits on the log's entries and bytes still cause snapshots, and each enlarges the file until the transfer ends.
- **Test:** `a_long_replay_time_causes_no_snapshot_during_a_transfer`.
