# Stored logs in the simulator

**Problem.** The simulated director group had one log, which never lost an entry. Every disk fault was a crash, and any
replica could win an election, however stale. The campaign drew these faults, but they could not break P1 or P7.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| openraft and redb on a virtual runtime, as in the [consensus simulation](startup-floor.md) | It is deterministic only with `tokio_unstable`, and would change the trace of every seed |
| A second Raft, message by message | It would mostly test itself |
| **A stored log per replica, with elections, commits and catch-ups as single steps** | The logs decide who wins and what survives. Races between Raft's messages stay with the consensus simulation |

The floor's decisions moved to `director-core`, so the Raft driver and the simulator run the same code for them.

Between faults, only the leader executes a command and the followers share its state, as before. A restart or a catch-up
decodes the snapshot and replays the log. The result of a catch-up must equal the leader's state, so each one also tests
that commands are deterministic and survive their stored encoding.

When a leader is lost, one random draw decides whether its entries in flight were written by all current replicas or by none.
An entry that only the leader wrote would be more realistic, but would change the traces of known seeds.

## Results

| Check | Result |
|---|---|
| Campaign seeds 1-200 before and after: the 137 without a disk fault | All reports are identical |
| The 63 with a disk fault | 22 differ, 20 of them with a full disk, which now stops a replica only at its next write |
| Campaign seeds 1-3000 | None with a disk fault fails, so these faults revealed no product bug |
| `disk-faults` with 40 hosts, seeds 1-10 | All pass. Changes resume 655 to 742 ms after a restart |
| CPU time of campaign seeds 1-60, in three simultaneous pairs of runs | 20.1 (19.6-21.1) s against 19.5 (19.2-20.2) before: 3% more |
| A rollback while the only other copy is paused and the third replica is stale | No leader until that copy returns, and no violation |
| The same without the floor | The stale replica wins, and the checker reports two changes that were saved as one version |

## What the campaign draws

The floor assumes that at most a minority has lost data at one time. The generator excluded only the loss of all disks in one
fault, and 85 of the seeds 1001-6000 drew more than a minority in separate faults. With real logs, 12 of these failed. Each
had two empty disks among three replicas, which leaves no majority of voters.

A disk now counts as lost until 1 s after the last overlapping director fault. A loss beyond the minority becomes a crash,
which is how it acted before, so no random draw changed.
