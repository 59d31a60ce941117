# Sending committed updates to hosts

25,000 hosts need ordered updates, a slow host must delay no other, and a host must be able to resume on
any replica. The options were compared by reasoning, not measured.

| Option | Consequence |
|---|---|
| A bounded queue per host | Memory per host, an overflow policy, and a second code path to resume |
| One log per session and a cursor per host | Chosen: lagging and resuming are the same code, and a cursor behind the log gets a snapshot |

The log is left out of Raft snapshots, which it would enlarge by up to 4,096 entries per session.
Sessions use persistent maps (`imbl`): a reader or a snapshot clones in constant time, and each command
runs on a copy that is dropped on error, so a refused command changes nothing.

An update first woke every connection of its session, also those that skip it. It now wakes only its
audience; see [director-scaling.md](director-scaling.md).
