# A forwarded change made a follower drop its leader

- **Found by** an independent tester (a model), in a review of an earlier fix. A change of 210 KB at 1 Mbit/s was saved, but each attempt got 503.
- **Cause.** The follower's probes waited behind it on one connection.
- **Fix.** Probes use the consensus connection. Commands use the bulk connection and get time for their transfer from 64 KB instead of 256 KiB.
- **Test:** `a_follower_keeps_its_leader_while_it_forwards_commands_over_a_slow_link`.
