# Continuing after a restore or a rollback

## Problem

After a restore, a running host went from manifest version 7 to 2. After a rollback of all disks it was refused only until joins
had advanced the revision past its own; then it applied the new history's updates to the old history's manifest. Edit IDs and
incarnations were reused in the same way.

## Options

| Option | Consequence |
|---|---|
| Refuse hosts that are ahead, for good | The show stops until every host is restarted, and restarted hosts and the crew still see versions reused. |
| Add an epoch field beside the version | Every client that compares versions or sends `expected_version` must change, and old ones stay wrong. |
| Put an epoch counter in the version's high bits | Two restores of one backup choose the same epoch. |
| Take the lost changes back from the hosts | Hosts hold neither credentials nor other hosts' edits, so the result is a mix of two histories. |
| Move each counter above a bound that follows from the session's age | Chosen. The rate limits allow 200 changes a second, so 1,000 for each second of age exceeds any earlier value, after any number of restores. |

A relative jump, by the time since the backup, fails when an older backup is restored after two newer ones.

## Detecting a rollback

Nothing on the disks shows it, so the evidence is a host. Comparing revisions is not enough, because the new history catches up.
A hash chain would need every hash since the oldest host's checkpoint. Instead each update carries its commit time: if the
replica's own update or change with the host's number was committed later than that, it is another one.

A lagging replica sees the same symptom. It therefore only proposes the check, and the state machine repeats it.
The comparison of updates is the exception, and travels in the command: snapshots omit the updates, so with it in the state machine
a replica that had restarted did not start the epoch that the others did.

The crew's retries reach a restarted group sooner than its hosts, so the first version in the simulator still issued lost version
numbers again. For 1 s after a replica becomes ready, a change or join therefore waits until any host of the session has reported.
That costs nothing when one replica restarts, because the leader has reports. Holding the replica's readiness instead would delay
every rolling restart and the first `blank`. If every host is away for that second, numbers can repeat until one returns; it applies none of them.

## Joining again

A host learns of the epoch after the outage has raised its retry limit to 800 ms, and then waited that long again, without media.
`Rejection::Expired` now resets the limit. It cannot cause a loop, because the next connection is a join. In the stored schedule
`rejoin-after-restore-10536` with seeds 1 to 20, the longest freeze fell from 1,120 to 1,900 ms (median 1,550) to 800 to 1,320 ms (median 1,000).

## Later changes

The wait for a host was not enough. See [rollback](bugs/rollback-reuses-versions.md), [wrong clocks](bugs/restore-reverts-version.md),
[edits](bugs/restore-airs-hidden-media.md) and [signatures](bugs/host-forces-epoch.md).

## The rules in 0.3.0

- A host's evidence is signed by a replica. It raises the counters and the session clock if the replicas' clocks are behind.
  The host itself refuses an older version or incarnation, and its clock does not step back.
- A running publisher keeps its edits, also scheduled ones. Those that the log has lost are listed again with their IDs and the
  author `restore`, until the crew clears them; those of a lost track, once it is added again. They are also copied to
  each track that the host no longer had, because that may be the lost one before a rename. A host keeps its 128 newest edits.
  If another lost edit hid anything, its whole track gets a `blank` or `mute`.
- A running host that was private stays so, through a change by `restore`.
- Processes of the restored state stay fenced until they return. The [confirmation](../docs/operations.md#confirming-a-restore) covers all others.
- Edits that were pending in the restored state are dropped, unless their publisher applies them. A lost `clear` must be repeated.
  An `indeterminate` `clear` that may have been pending then is dropped if its publisher returns with the edit, which stays.
- For 1 s after a replica starts, changes and joins wait for the first report of a host, and edits for that of their publisher.
