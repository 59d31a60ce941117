# What the leader spends on one session

At [the peak](peak-load.md) the leader took 2.4 cores and ran the planner 300 to 400 times a second, and one large session could delay all others.
The machine was shared during these measurements, so counts are exact and times are upper bounds.

## Estimates

A change of an estimate started a run if it exceeded 4%, or if it reached the limit. A measured uplink is its own limit, so every change did.
In one simulated `real-show` of 26 hosts, estimates alone started 50 of 93 runs, and 2 of those changed a route.

An estimate is now planned at once only if the load exceeds the new budget, or if a subscription is degraded or a run is in progress.
Otherwise it changes only prices: above 4% it waits up to 2 s for another run, and below that it starts none.

| Simulator, seeds 7701 to 7706 | Runs a second, before | After | The leader's entries a second | Their bytes a second |
|---|---|---|---|---|
| `real-show`, 40 hosts | 3.3 to 4.0 | 1.0 to 1.5 | From 1.85 to 1.0 | From 4,100 to 3,950 |
| One session of `agency-peak` | 1.4 to 1.6 | 1.1 to 1.3 | From 1.1 to 0.9 | From 2,700 to 2,900 |

Neither had a freeze or a shed subscription. Video p99 stayed within 2 ms, and the full quality share within 0.05 points.
The bytes are routes and staged subscriptions of takes, so estimates do not matter for them.

**In small sessions the rule cost picture.** `real-show-small` has 4 to 8 hosts, and one uplink halves. Over 517 seeds, its longest freeze rose by 53 ms in the mean,
from about 680 ms, with a standard error of 21. There, a third of the deltas came from such runs, and a run takes only 0.3 ms.

| Option | Mean longest freeze, against the old rule on the same seeds |
|---|---|
| Plan a large change at once above 75% of the budget | 697 against 669 ms on 256 seeds; 740 against 663 on 75 others |
| That, and each change of an estimate below its limit | 733 against 663 ms |
| **Keep the old rule below 16 hosts** | The old rule |

The mechanism was not found; further runs may simply optimize more trees before the dip. The bound lies between the sizes that were measured.
With 16 hosts the comparison had too few seeds to exclude the same cost.

### What remains of the goal of 1 core

A session of the peak still needs 0.3 runs a second for its changes, 0.4 for their retirements, and the rest for failures. That is about 2 ms a second, or 0.3 cores for 150 sessions.
Under 75 sessions of control hosts the leader's profile is flat: 27% kernel, 15% runtime and sockets, 9% allocator, 8% consensus, 7% planner, 6% the director's core, and shared library code.
A run that only retires routes could skip the planner, but it also optimizes loaded sessions. That was not tried.

## Work that grew with the session

| Work | Before | After |
|---|---|---|
| [Renewals](bugs/down-hosts-stall-other-sessions.md) | Each connection scanned the session for each down host and each renewal | One scan for each revision |
| Attribution of packet loss | All links, for each host and each lossy host | Each link three times |
| An edit with an offset | Copied all links of its session from the leader | Copies one number |
| A status of 250 hosts | 4.9 MB in 86 ms, on the shared runtime | 32 ms on a worker; for the console 0.5 MB in 27 ms |
| 24 clients that poll it, on 8 cores | 4.0 cores; a `blank` elsewhere takes up to 0.32 s | 1.1 cores; 0.04 s |

The full list of links remains the default, because programs may read it. The leader still sends every link to the replica that serves a status, which attributes the loss.

## A take of 100 hosts

`manifest take` took 122 ms, against 19 ms in 0.2.2. Through the API the take is saved in 10 ms. Since 0.3.0 the command also requests the report of what is shed,
and that plans the take: 76 to 124 ms for the first run, which places 2,000 subscriptions, and about 12 ms for the later ones. The hosts do not wait for it.

| Option | Result |
|---|---|
| Stop once no subscription is degraded | Saves about 7%, and returns a plan that has not settled. Not adopted |
| Plan without optimization first | 45 ms instead of 100. But of 1,119 tight shows that it reported as fitting, 3 stayed degraded, against 1 with the complete planner. Not adopted |
| Wait for the leader's own plan (reasoned) | The same first run, and then real retirements |

So the command misses the goal of 25 ms while it reports: even the placement alone takes 33 to 47 ms.

## The trial of a command

[The trial](panic-containment.md) took about 0.45 ms for a change of 80 subscriptions among 40 hosts, and 1.5 to 2.7 ms for a take of 100 hosts. The leader's CPU time for such a change was 6% above that of 0.3.0.
If no other entry is applied between a trial and its commit, the trial's result now becomes the state. A busy leader still applies each command twice.
The gain was below the noise: the median change of 100 hosts took 30, 41 and 16 ms, against 36, 40 and 21 ms in alternation.
