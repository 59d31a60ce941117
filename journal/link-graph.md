# Host status from the link graph

Only up hosts voted, and verdicts were made one at a time. So the result depended on the history: [an isolated guest outvoted four hosts](bugs/isolated-guest-outvotes-session.md),
two sites could swap their states for good, and [a session without links had no verdict](bugs/linkless-session-shown-as-running.md). The count was also of the fourth power in the hosts.

The first proposal was "up means in the component with the most performers". These cases break it. They were found by reasoning, and `leader/tests/liveness.rs` runs them.

| Case | Component alone | Rule adopted |
|---|---|---|
| A crash | Idle links keep the host connected for up to 830 ms | A connected host is down once most voters have lost it, unless it has reported one of those losses itself |
| 24 of 40 hosts crash | Their last reports form the largest component, so the survivors go down | A host goes down only if the component's reports say that they lost it. A report that ignores a peer's loss for 300 ms vouches for nobody |
| All links stall for 600 ms | All but one host go down | A voter that reaches nobody counts after 1.5 s, against a host that still reports |
| A private host without a relay node, or one whose links never open | Down, so the plan no longer says `no_link` | A component to which the main one has never had a link stays up |
| A new leader hears the smaller half first | The halves swap | Hosts that are down vote only after 3 s of reports |

So the votes remain, as the evidence for each verdict, but the graph selects the voters, and all verdicts of an evaluation are made at once.
The exception for a performer that a relay node reaches is no longer needed.

"The host has reported since the first loss" was considered as the sign of life. A report that is in flight during a crash satisfies that, but it names no lost link.

## Results

| Measurement | Before | After |
|---|---|---|
| Random histories whose final graph decides the status | Fails | 150 of 150 seeds |
| Fault campaign, seeds 500001 to 500400 | 0 fail | 0 fail |
| Six populations with failures and stalls, seeds 5001 to 5016 | | 0 of 60 metrics worse |

**Cost:** a host that loses only UDP, and notices, goes down when its last link has timed out instead of when most have. Its children repair by themselves meanwhile.
