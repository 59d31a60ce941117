# A large entry or snapshot never crossed a slow link

**Found by** an independent tester (a model). A 5 MB change never reached a replica behind 20 Mbit/s, nor a snapshot one behind 3 Mbit/s. A 10 MB plan
caused an election every 0.7 s at 100 Mbit/s.

**Cause.** An append had 1 s whatever its size, and each retry began at byte 0. Heartbeats waited behind it on the same connection.

**Fix.** Entries have their own connection. The timeouts of appends, snapshots and large commands allow for 64 KB/s, and a transfer ends sooner
only if its target stops answering probes. An online backup has an hour instead of 2 minutes.

**Cost.** A fourth connection per peer. Later commands still wait while a large one reaches a majority.

**Test.** `a_large_entry_crosses_slow_links_without_an_election`.

## A router's queue dropped the heartbeats

**Found by** an independent tester (a model). With round trips of 180 ms and a queue of 100 ms at 5 Mbit/s, a 1 MB change caused 14 to 41 leader changes
and was not saved within 50 s. Each new leader discarded the entry, and each retry repeated the burst.

**Cause.** TCP's start overflows the queue, most of all with BBR. A lost heartbeat then waits for its retransmission longer than the election timeout.

**Fix.** Replica connections replace BBR by CUBIC or Reno. That alone saved the change in 11 of 11 runs, but at least 4 still had an election. So a replica also grants no
pre-vote while a large request arrives, and both ends wait 4 s instead of 1 s before they report no leader.

**Cost.** If the leader's machine fails during such a transfer, the election starts up to 2 s later.

**Tests.** `neither_end_of_a_replica_connection_uses_bbr`, `heartbeats_that_a_large_entry_displaces_cause_no_election`.
