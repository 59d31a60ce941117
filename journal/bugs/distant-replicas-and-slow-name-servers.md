# Distant replicas failed reads, and a slow name server stopped the group

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| With a round trip of 300 ms, most reads and backups failed | A read takes two round trips, and openraft waits only for the lease, 350 ms | It waits 1 s |
| With 210 ms, `members` showed every replica as unreachable | Its 1 s included the handshake | It has 15 s; the handshake still fails after 2 s |
| With lookups of 5 s, no replica could connect | The lookup was part of the handshake's 2 s | It precedes the handshake, and the last answer is used if it takes over 100 ms |

**Cost.** An operator command waits 2 s instead of 1 s for a silent replica.

## Over 350 ms nothing was saved

**Cause.** openraft refuses a write unless a majority has answered a request that was sent within its lease. That equals the longest election timeout, and is
fixed for an instance. From half of it on, the lease also expires between two answers, and retries every 50 ms could miss each valid interval.

**Fix.** Each replica measures the time in which a majority answers. After five samples over 320 ms it replaces its Raft instance by one with four times the
timeouts, once the old one has released the state machine and the log is synced. A follower returns after five samples under 160 ms. A write waits for
the lease if the round trip exceeds half of it. Each half of the handshake has its own 2 s.

**Regression.** An independent tester (a model) let a snapshot fill a queue of 900 ms. The leader took that for distance, and replaced its instance up to 15 times.
A sample no longer counts while a replica that it needed is catching up, and a replica in the leader's role never returns to the short timeouts
(`a_queue_that_a_catch_up_fills_does_not_count_as_distance`).

**Not chosen.** A longer lease for all would delay every failover. Answering heartbeats locally would break linearizable reads.

**Cost.** The change takes about 5 s and one election, and a distant group starts an election after 2.2 to 2.8 s. Round trips over 500 ms are untested.

**Tests.** `reads_and_restarts_succeed_with_a_round_trip_of_300_ms`, `only_the_first_connection_waits_for_a_slow_name_server`,
`a_majority_with_a_round_trip_of_400_or_500_ms_saves_reads_and_recovers`, `each_write_through_a_follower_succeeds_with_a_round_trip_of_300_ms`,
`random_faults_lose_no_write_while_the_round_trip_changes`.
