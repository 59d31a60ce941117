# Short jumps of one replica's clock made a clear early

**Found by:** An independent tester (a model). All clocks of one follower jumped three times by 0.7 s, and a scheduled `clear` applied 0.9 s early.

**Cause:** A replica verified only gaps of over 1 s between two readings of its clock, and all replicas follow the most advanced one.

**Fix:** A replica reads its clock every 50 ms. A gap of over 150 ms counts once a majority has confirmed its claim, or a report shows it within 50 ms. A majority's refutations discard it. A gap of up to 1 s that nobody refutes within 600 ms counts as a pause, so a replica without peers keeps answering.

**Other option:** Following the majority's session time leaves the jump in the replica's own commands and in its answers to hosts.

**Cost:** After a stall of over 100 ms, a replica's requests wait for one round trip to its peers. A jump still counts if it is under 150 ms, under the delay to the peers plus 50 ms, or under 1 s on a replica without peers.

**Test:** `short_jumps_of_one_monotonic_clock_do_not_move_the_session_clock`, `short_pauses_count_also_during_a_partition`.
