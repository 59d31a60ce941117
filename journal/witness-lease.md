# Witness leases

**Problem.** In a group of three, X is down, Y runs and Z restarts. Z needs a [floor](startup-floor.md), and X cannot answer. The
[restart record](restart-record.md) provided one, and [lost saved changes](bugs/restart-record-loses-change.md).

## What is forced

Take a history in which Y misses an entry that X and Z commit, X dies, and Z returns with all of its local state from before that entry.
Y and Z have the same inputs as when X died just before the entry and Z restarted at once. So:

- Nothing that Z keeps locally is evidence, in memory or on disk.
- Z may start only if Y knew beforehand that X and Z could not commit without it.
- If X and Z fail together in a healthy group, Z must wait, unless each commit waits for all three replicas. If all three restart and one never answers, the others must wait too.

| Option | Decision |
|---|---|
| Delete the record and always wait | Safe, and the baseline. With one of three down, each restart of another stops all changes until an operator acts |
| Keep the record, and let the peers store each start | Catches a second container or user. A copy of disk and record taken while Z runs still passes |
| Commit only with all replicas that are in sync, which leave that set after a lease | Covers simultaneous failures, but each commit takes as long as the farthest replica, and each failure of a follower stops commits for the lease. Not built |
| Y and Z remove X from the voters | Safe, but if Y then fails for good, the group needs a restore |
| Y takes a refused connection as proof that X is dead | Unsafe: a firewall refuses too |
| **Z promises Y to form no majority without it, for a time** | Chosen. A refusal only decides when to promise, so a wrong guess costs time and no data |

## The protocol

1. Z gets a *ticket* from Y: a nonce, Y's clock, and the state of Y's log.
2. Z stops passing votes and acknowledgements of uncommitted entries to or from X, for the duration plus 1/64. It still
   processes their requests, and only holds back the replies. It asks X for no vote, and does not answer X while it campaigns. It then sends the ticket back, with the greatest vote and log ID that it had at that moment.
3. Y counts the duration from the ticket, so a delayed grant expires earlier and never later. Z renews every 200 ms.
4. When Z holds back a reply, or X returns, Z asks Y to drop the lease, which takes one round trip. Without an answer it waits for the expiry.
5. Z's next process polls Y, which changes the nonce and hands over a valid lease. The floor is the maximum of Y's storage, Y's own floor and the lease's bounds.
   The new process keeps the promise for the remaining time.

**Safety.** Each acknowledgement of Z that could count is below the bounds or went to Y, so the floor bounds them all, whatever Z's disk holds. What remains is a
process of Z that runs without knowing of the lease. One that polled all voters has polled Y. One that got its floor from a leader needed a blank entry in Y's
log, because there are three voters; Y hands over no lease after such an entry or a change of membership. The first blank entry of a term is exempt, or each election would end the leases.
Both ends must know the same three voters. One that is below its floor may have forgotten a growth, so it also consults the memberships that were reported with that floor.
A learner counts only after a change of membership, which ends the lease. Lease messages carry the clock stamps that detect a snapshot with memory.

It assumes that Y's monotonic clock does not stop while Z is rolled back, which would be a second replica returning to the past. And `trust-disk` that waives the witness
starts a process that does not know of the lease; a second start from a rolled-back disk within those 12 s would inherit it.

## When to promise

| Situation | Duration | Cost if the witness fails |
|---|---|---|
| X refuses connections | 12 s | None if X is dead, because its next process needs Y anyway. Up to 13 s if a firewall refused, and the cut moves from X to Y at once |
| X has neither replied, led nor campaigned for 30 s | 12 s | The same. A shorter cut that moves costs an election, as before |
| Z is below its floor; the witness is the other follower | 3 s | Commits stop for up to 3 s |

A replica connects again as soon as a connection ends, so a lease exists a few round trips after a process has exited. A restarted witness starts Raft once it holds a lease again,
or after 2 s, so that the other can restart as soon as it is ready. A replica that returns is ready only once the leases of its absence have ended. Groups of five need none beside one dead replica, and
have none beside two.

## An entry that only one replica holds

After a restart of all, the floor can be an entry that only X has. If X then fails before the election, Y and Z cannot tell whether one of them had acknowledged it.
So a starting replica copies up to 256 KiB of entries that extend its log from the replica that holds the floor, after storing the floor's vote. It acknowledges nothing
by that, and Raft's proof that a leader has all committed entries does not depend on how a log got its entries. A longer or conflicting suffix still waits for X or `trust-disk`.

## Wrong guesses

- I first refused X's uncommitted appends during a lease. That needs a retry by the leader, and a check of requests in flight when the lease begins. Holding back the reply needs neither.
- The first grant of a catch-up ran beside the start of Raft, and a kill just after `members` showed `catching_up` came before it. It now precedes Raft, for at most 200 ms.
- A reply was recorded as contact when it was read, up to 200 ms after it arrived, so a dead leader seemed to answer after its first refusal.
- I took a release to be faster than the return that causes it. On 2 of about 200 simulated returns, the witness failed in between, and commits stopped until the expiry.
- The first version was too narrow [in five ways](bugs/witness-lease-is-missing.md).

## Tests

`simulation/restart_tests.rs`. Its random schedules move partitions that refuse connections, run a second process that cannot reach the witness, and roll disks back.
`random_faults_lose_a_write_if_a_grantor_ignores_its_lease` shows that they detect a broken promise.
