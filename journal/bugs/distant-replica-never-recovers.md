# A group with a distant replica never recovered

**Found by** an independent tester (a model), with two near replicas and one at a round trip of 400 to 440 ms.

| Symptom | Cause | Fix |
|---|---|---|
| After the near follower's crash, one client that repeated a change of 320 KiB kept every session from saving anything | The timeouts do not adapt during a large transfer, and a command that only waited for the expired lease counted as one | It counts only while an entry is in the log |
| The distant replica never caught up with one change of 110 KiB | The append's timeout included the handshakes and TCP's slow start. It closed the connection, so each repetition began with both | The timeouts of appends and snapshots grow by 12 times the part of the heartbeats' round trip that exceeds 50 ms |

**Cost.** A dead connection to a distant replica is replaced up to 5.4 s later.

**Tests.** `a_repeated_large_command_does_not_keep_a_distant_majority_from_adapting`, `an_append_to_a_distant_replica_may_take_nine_round_trips`.
