# Containing loops and panics

One valid show made the planner [loop on each successive leader](bugs/planner-loop.md), and a closed connection [aborted a replica](bugs/canceled-dry-run.md).
Both are fixed at their causes. This entry is about the next such defect, which should cost one request or session and not the group.

## Panics

| Option | Consequence |
|---|---|
| `panic = "abort"`, as before | A defect that one input reveals ends each replica that meets the input |
| Unwind everywhere | A process that has lost one task looks healthy, and nobody replaces it |
| Plan in a child process | Also bounds memory, but copies the session for each of up to 20 runs a second. Not built |
| Unwind, with a hook that aborts outside `catch_panic` (chosen) | The development profile now aborts too, where it had only ended the task |

A guard surrounds only work whose state is discarded: a planner run, a dry run, the trial of a command, and audio and video libraries.

## Commands

The leader applies each command to a copy of its state before it appends the entry, and refuses one that panics. The copy shares its memory with the state.
That doubles the cost of applying for a busy leader; an idle one [keeps the result](leader-cost.md#the-trial-of-a-command). In the development build, for a session of 40 hosts and 800 subscriptions:

| Command | Trial |
|---|--:|
| Edit | 3 µs |
| Join | 17 µs |
| One subscription | 49 µs |
| Plan of all subscriptions | 129 µs |
| Change of all subscriptions | 846 µs |

At the peak of 450 entries a second, that is 2% of a core if the mean is that of the small change. A surge of 4,000 joins adds about 70 ms.

The trial sees the applied state, so a panic that needs an entry which is still uncommitted escapes it. Trying commands in log order would serialize them on a second thread.
The end of a session is not tried, because it notifies the readers of every copy.

A committed entry that panics still aborts. Skipping it would let a corrected release replay the log to another state.

## Loops

A timeout would make plans depend on the machine, and the simulator irreproducible. The planner counts edits of trees instead, because every loop
that no collection bounds edits a tree in each iteration. The count of a run, in 18,000 random tight shows of 6 to 15 hosts and some of up to 246:

| Hosts | Subscriptions | Most edits | Limit |
|--:|--:|--:|--:|
| 14 | 76 | 81,000 | 3,520,000 |
| 122 | 318 | 1,480,000 | 8,360,000 |
| 141 | 3,760 | 3,141,000 | 77,200,000 |

The known loop reaches its limit after 1.1 s of CPU time in the development build. In a session of thousands of subscriptions, that would take half a minute or more.

The limit alone would not bound memory usefully: each committed inner transaction left its own copy of the tree in the undo log. The outer transaction now keeps only the
first copy of each tree, and the looping test process peaks at 6.5 MB instead of growing by 130 MiB/s.

After a failure, the leader plans without upgrades, optimization and retries, which are the parts with the deepest searches. So a session still gets repairs and new subscriptions.
An invalid delta, which used to leave the session without plans, takes the same path.

A cancellation unwinds at the same counter. That replaces five checks, each of which left a partial result.

## Memory

A host's resident size rose by 4 MiB or more with this round's changes. In a `real-show` of 12 hosts, its private memory was 12.4 MiB before and 11.7 to 13.0 after, in four hosts each.
The rise is all in mapped pages of the executable, which the processes of a machine share. Its code grew from 67 to 82 MB; unwinding is the likely cause, but was not isolated.
