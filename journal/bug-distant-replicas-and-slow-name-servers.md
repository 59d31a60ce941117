# Distant replicas failed reads, and a slow name server stopped the group

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| With a round trip of 300 ms, most reads and backups failed | A read takes two round trips, and openraft waits only for the lease, 350 ms | It waits 1 s |
| With 210 ms, `members` showed every replica as unreachable | Its 1 s included the handshake | It has 15 s; the handshake still fails after 2 s |
| With lookups of 5 s, no replica could connect | The lookup was part of the handshake's 2 s | It precedes the handshake, and the last answer is used if it takes over 100 ms |

**Cost.** An operator command waits 2 s instead of 1 s for a silent replica. The lease still limits the round trip to under 350 ms.

**Tests.** `reads_and_restarts_succeed_with_a_round_trip_of_300_ms`, `only_the_first_connection_waits_for_a_slow_name_server`.
