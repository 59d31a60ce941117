# Restarting beside a dead replica

This is the design of release 0.3.0. It [lost saved changes](bugs/restart-record-loses-change.md), and [witness leases](witness-lease.md) have replaced it.

**Problem.** In a group of three, X is dead, Y runs and Z restarts. Z assumes that its disk was rolled back, and neither source of its
[floor](startup-floor.md) exists, so every change and `blank` waits for `trust-disk`.

## Why Y cannot vouch for Z

Take a second history: Y is cut off, X returns, X and Z commit an entry, X dies, and Z returns with its disk from before that entry.
Y sees the same messages in both histories, and so does Z's new process. Either the second history must be prevented, or something that
Z wrote must survive the rollback.

| Option | Decision |
|---|---|
| Y reports the last vote and entry that it saw Z acknowledge | Unsafe: the second history passes |
| Y and Z remove the dead X from the voters | Safe, but if Y then fails for good, or Z loses its disk, X no longer counts and the group needs a restore |
| Z promises Y to ignore X for a minute, and renews that | Safe, and covers a reboot. But when a partition moves from X to Y, changes stop for that minute instead of 1 s |
| The hosts report the latest update that they hold | Unsafe: a change is acknowledged before any host has it, and a token or invitation reaches none |
| A second copy on the disk, or the file's change time | Rolled back with the disk |
| **A record in the machine's memory** | Chosen. It costs no availability, and covers a crash, an upgrade and a restart of the service, but no reboot |

## The record

A file in `/dev/shm`, named by the replica ID and locked, holds:

- **Bounds:** the greatest vote and log ID that the replica has synced, and its own floor. They rise after each sync or installed snapshot,
  and before Raft learns of it. No record exists before a floor is known.
- **The clock** of the check for memory snapshots: the run ID, the time and the readings of the other replicas, with the machine's uptime. It is written every 100 ms.

A new process takes the record over if that is at most 10 s old. If no leader and not all voters answer, and its disk has reached both
bounds, it starts Raft. A disk below the bounds waits as before.

## Safety

1. Every vote that Z granted and every entry that it acknowledged, also to itself as the leader, was synced and then recorded. So the bounds are a floor.
2. The floor protocol forbids only a vote below the floor's vote, and a vote for a log below its log ID. A disk at or above both
   obeys that under Raft's own rules. It need not be the latest disk.
3. A rollback of the disk leaves the record as it is. A reboot or a power loss erases it.
4. A snapshot that includes memory rolls the record back too. The new process continues the old run's clock, so it is in the state of
   the old process after a pause from the record's last write until now. A pause of over 10 s is a discontinuity, and so is a record of that age.
   Time lost against another replica's reading is found before Raft sees that replica's first message. Both erase the record.

So each history with such a restart has one with a pause in its place, which the replica already treated as safe. The undetected cases
remain those of [memory snapshots](startup-floor.md#a-snapshot-that-includes-memory). One more has the same form as a snapshot under 10 s old:
within those 10 s the replica runs on another machine or without its record, acknowledges an entry, and returns with its earlier disk.

An older record would cover a longer stop. It is not accepted, because a restored machine whose clock the hypervisor advances looks the same.

## The alarm

Without evidence the replica waits for `trust-disk`, and `trackmesh_director_missing_replicas` counts the replicas that it waits for.

## Test

The simulated machines got a memory that survives a process. New steps kill and restart processes, roll their disks back, and play the
second history above, with and without the rollback. They are mixed with the earlier faults and with changes of the regions.

| Variant | Result |
|---|---|
| The record, 150 schedules each with 3 and 5 replicas | No violation; 43,818 writes acknowledged |
| Any disk passes beside a record | A schedule loses an acknowledged write, as a test requires |
| An image of the disk; of disk and memory, with and without an advanced clock | The replica waits, also after a second restart |
