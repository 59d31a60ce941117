# A large entry or snapshot never crossed a slow link

**Found by** an independent tester (a model). A 5 MB change never reached a replica behind 20 Mbit/s, nor a snapshot one behind 3 Mbit/s. A 10 MB plan
caused an election every 0.7 s at 100 Mbit/s.

**Cause.** An append had 1 s whatever its size, and each retry began at byte 0. Heartbeats waited behind it on the same connection.

**Fix.** Entries have their own connection. The timeouts of appends, snapshots and large commands allow for 64 KB/s, and a transfer ends sooner
only if its target stops answering probes. An online backup has an hour instead of 2 minutes.

**Cost.** A fourth connection per peer. Later commands still wait while a large one reaches a majority.

**Test.** `a_large_entry_crosses_slow_links_without_an_election`.
