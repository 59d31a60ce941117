# The start-up floor

**Problem.** Raft assumes that a disk never loses synced data. A replica with a rolled-back disk
votes for a candidate that lacks an entry which the replica had acknowledged, and a saved change is
lost. A new ID for each data directory handles an empty disk, but a rollback keeps the ID.

**Protocol.** On every start, before Raft runs, the replica obtains a vote and a log ID:

1. A leader commits a no-op without it. A majority that excludes the replica then holds every
   earlier committed entry, and no candidate that it voted for earlier can still win.
2. Without a leader, it takes the maximum over the storage of all other voters. A majority is not
   enough, because an acknowledgement sent before the rollback can still complete a commit.

It stores the vote. Until its log reaches the log ID, it does not campaign, accept a leadership
transfer, or vote for a candidate below it. The log ID is not stored, since each start computes it
again. The protocol assumes that at most a minority has lost data at one time.

**Cost.** With 3 replicas and one down, a second one that restarts waits for the first or for
`trust-disk`, where plain Raft would continue.

**Test.** `crates/director/src/consensus/simulation` runs the real openraft and redb code on a virtual
clock, network and disk, with a list of integers as the state. A schedule has 30 random steps under
client load: crashes, power loss, partitions, rollbacks, empty, full and failing disks, and machine
replacement. `docs/operations.md` has the command.

| Variant | 3 replicas | 5 replicas |
|---|---|---|
| Without the floor: schedules that lost an acknowledged write | 40 of 100 | 23 of 100 |
| Floor without its log ID: first seed that lost one | 8 | 0 |
| Full protocol: schedules with any violation | 0 of 4,022 | 0 of 1,646 |
| Writes acknowledged in those | 346,582 | 253,777 |
| Longest time from the end of faults until all were ready voters | 7.3 s | 7.0 s |

The full-protocol batch ran six seed ranges, starting at 0, 1000, ... 5000, for five minutes.

**What failed.** No schedule lost a write with the floor. Three ended without a leader:

| Seed, 3 replicas | Cause | Fix |
|---|---|---|
| 106 | A learner held the only copy of the last entry, so the floor exceeded every candidate's log | Only voters' logs count |
| 2950 | A replacement became leader and reported ready while the joint configuration still counted the old ID; then another disk was emptied | A leader is ready only with a final membership |
| 2959 | The learner of an interrupted replacement promoted itself beside the dead replica, giving four voters | Only a voter's address may rejoin by itself |

The first schedules also expected recovery without an operator after a voter's machine was destroyed
and the others restarted, which the protocol excludes. The simulated operator now runs `trust-disk`
when a replica waits only for destroyed machines. That command first waived every missing voter; it
now waives only those missing when it is run.

## Lost messages during a restart

`group_recovers_within_five_seconds_of_a_full_power_loss` failed once, after 5.34 s. Its network loses 0.2% of the messages and delays
0.5% by up to 1.5 s, and its seeds replay exactly only with `tokio_unstable`. A lost join costs 2 s, and a lost readiness read cost 3 s.

| Timeout of that read | Failed runs of the test, each with 12 restarts | Longest restart |
|---|---|---|
| 3 s | 24 of 10,240 | 7.8 s |
| 1 s | 10 of 30,720 | 6.1 s |

[bugs/lost-requests-delay-restart.md](bugs/lost-requests-delay-restart.md) covers the remaining failures.

## A snapshot that includes memory

Such a replica starts no process, so it took no floor, and could elect a candidate that lacked what it had acknowledged. The earlier proof that nothing
can tell ignored the other survivor's clock, which kept running. Now each Raft request and reply carries the sender's monotonic time and a lower bound
of the receiver's. A replica that is 500 ms behind such a bound, or whose own clock skips 10 s, stops Raft and repeats its floor.

| Option | Result |
|---|---|
| A round trip to the candidate before each vote | Not built: it fails behind a one-sided firewall, and misses a leader that returns and is told that its new entries match |
| Refuse messages whose stamp is late | Not built: a queue on a slow link looks the same |
| **Lower bounds, checked by the clock's owner** | A delay only makes a bound weaker, so the network causes no false alarm |
| Repeat the floor after any own gap of 500 ms | Not built: a loaded machine stalls that long, and with one replica down each stall would need `trust-disk`. A pause of 10 s now counts as a restart |

A leader that returns may have appended entries with the log IDs of others that it had committed, so it also discards its uncommitted ones.

`a_replica_that_resumes_from_a_memory_snapshot_repeats_its_floor` covers a leader and a follower, under a hypervisor that advances the clock and one that does
not, on 12 seeds each. No virtual machine was run. Not detected, because the inputs equal those of a short pause or a first contact: a loss of under
500 ms; a snapshot under 10 s old whose clock is advanced; and survivors that have not heard from that process before the snapshot or since their own start.
A returning leader whose term is still current can also give one entry to a lagging follower before the first reply stops it.

## What no protocol can detect

Each case below has a second history without a loss, in which every running process gets the same inputs and must serve.

| Case | The other history | What would refuse both |
|---|---|---|
| A snapshot with memory that loses under 500 ms, or under 10 s with an advanced clock | The leader fails at the moment of the snapshot, and this replica is delayed for that time | A floor after each short stall, which beside a dead leader means `trust-disk` at most failovers on a loaded machine; or commits that wait for all replicas |
| The same, when no survivor has heard from the process | A first contact after any delay | The same |
| A leader returns to a snapshot, and one append reaches a lagging follower before the first reply | The append was queued on a slow link | A round trip before each append, which doubles the time of each commit |
| The three first members of five return from images, and the other two are unreachable | The group of three loses power and returns | `trust-disk` after each power loss |
| A restore, while the old majority runs behind a partition | The partition alone, in which that majority must serve | A lease from outside the group, which makes that machine a single point of failure |

The threshold of 500 ms could be lower, but any value leaves the losses below it. A hypervisor's generation ID would reveal a snapshot; no virtual machine was available to try it.
