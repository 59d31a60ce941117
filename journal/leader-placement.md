# Directors in several regions

**Problem.** Leadership stayed where an election left it, hosts and commands used any replica, and a change took two commits to reach its routes.
The reference is `fleet-regions`: replicas in regions A, A, B, B and C, with round trips of 35 ms (A to B), 100 and 125 ms, and the crew in A.

## Where the leader goes

Each replica already sampled its round trips twice a second. The reply now carries the peer's own table, so the leader knows all pairs.
A distance is the least of six samples and of both directions; otherwise a busy leader would look distant and pass its load on forever.

A and B have the same quorum round trip, but a commit of the crew takes 35 ms with the leader in A and 70 ms with it in B.

| Rule among equal quorum round trips | Decision |
|---|---|
| None | After A returns, the leader stays in B |
| The order of the group file | Copies of the file may differ, and would then pass leadership back and forth |
| The mean round trip to the voters | It cannot flap, but A is ahead by only 5 ms, and by accident |
| The mean commit latency alone, without the quorum first | A crew in C would pull the leader there, and slow every plan |
| **The commit latency of the commands of the last seconds** | Chosen. Each handover doubles its replica's delay for an hour, so two crews that alternate cause at most five handovers after the first ten minutes |

**What failed.** Two existing tests write through a follower at 300 to 500 ms, which now causes a handover, and a write ended with an
unknown outcome. The leader now finishes the commands in flight first, and a follower waits one more round trip for its former leader's reply.
At 500 ms a read that met the handover still exceeded its 3 s. A handover pauses commits for about five round trips, so its gain must now last for fifty.

## Near replicas

Both kinds of client race a probe to all replicas, and keep those within 10 ms or a quarter of the first.

- The crew's client races `GET /ping`, which opens the connection that its first request needs anyway. `/readyz` would add a commit to each command.
- A host races control connections, at doubling intervals from 4 s, and moves to the winner's. A race at each join would multiply the
  handshakes of a surge by five. It searches only if a replica has said that the group has several sites, so one site costs nothing.

## Routes in one commit

The leader applies its uncommitted entries to a copy of the state, and plans for the manifest that it finds. The plan follows the change in
the log of the same term, so it commits only if the change does. Only the manifest is taken from the copy, and only if its hosts are unchanged.
The copy stops before the end of a session, which would reach the event feeds. With a quorum under 10 ms away none of this runs.

Sending uncommitted routes to hosts would save no more, and would break P1.

## A near replica fails, and the majority needs a distant one

A leader lengthens its timeouts ahead of that failure. But it skipped each sample while a follower lagged, and a follower 400 ms away can
lag for as long as writes continue. The first guess was that one sample without lag suffices to begin.

| Rule | Simulated runs in which changes stopped for 3 s, or for 1 s before the failure |
|---|---|
| Skip while a follower lags | 2 of 82 |
| Continue after one sample without lag | 4 of 60 |
| A leader with a near majority never skips, and hands over to the nearest voter instead of the most current | 0 of 80 |

## The lab

The process engine finds the replica that opened a connection by its port, and delays the connection in a proxy. The crew and the control
hosts get one proxy for each site and replica. The simulator adds the quorum round trip to a commit, and runs the product's placement and planning.

## Results

`trackmesh lab run fleet-regions --seed N`, release builds on an idle 32-core machine. The two builds did not alternate. The medians
include the 4 to 8 s after the return, in which the leader is still in B.

| | Commit p50, ms | Change to routes p50, ms | Changes resume, ms |
|---|---|---|---|
| Placement and near replicas only, 3 runs | 50; 51; 52 | 116; 118; 118 | 1,376; 1,392; 1,408 |
| With 16 appends in flight instead of 4, and planning before the commit, seeds 1 to 3 | 43; 43; 42 | 66; 59; 66 | 1,106; 1,426; 1,505 |

The appends gain 8 ms of each commit, and the early plan about 35 ms more. The later runs missed no frame. The goal of 60 ms for the routes is
met on one seed. A publisher in B has its route 17 ms after one in A, which probably decides the median.

A fourth run of the first build **broke P1**: control hosts stopped during the cut and never resumed, and leadership did not return. Its log was not kept.
The likely cause is the lab's limit of 20,000 file descriptors, because blocked proxies kept every abandoned attempt, and a proxy stops at a failed `accept`. They now close such attempts.

## The rules in 0.3.0

Leadership moves to the replica with the shortest round trip to a majority, and among equals to where most commands arrive. The gain must exceed 10 ms
and 10% for 2 s and 50 round trips; each handover doubles that time for an hour. Hosts and `trackmesh` commands prefer the replicas that answer first.

If one failure would leave a majority that is over 320 ms away, a replica waits four times as long before an election.
