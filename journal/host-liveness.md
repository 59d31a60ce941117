# Deciding that a host is down

Media flows without directors, so a lost control connection says nothing about a host. A wrong "down"
moves working edges, while a late one only delays protection, because hosts repair by themselves.

The starting rule was a majority of the neighbors' link reports. These cases break it. They were found
by reasoning, and `crates/director-core/src/leader/tests/liveness.rs` runs them on a virtual clock.

| Case | Plain majority | Rule adopted |
|---|---|---|
| Even partition | Each host has one more vote against than for it, so all go down | Hosts go down one at a time and lose their vote |
| A host loses UDP but not its director connection | If it reports first, it takes everyone down | A host that reaches nobody votes only as the last neighbor |
| New leader | The first reporter decides | Missing reports oppose a change until some host has reported for 3 s |
| 6 of 8 hosts crash | Their last reports keep each other up forever | Reports expire after 5 s; the test sees them down within 7 s |
| All crash and 2 restart | No link to the others ever opens, so nobody votes | A silent host that no reporter reaches is down; routes return within 4.5 s |

Two cases cannot be decided. If all hosts are silent, they may be cut off from the directors only, so
nothing changes. If the only reporting host reaches nobody, the others are declared down after 5 s,
although they might still be running.

[The link graph](link-graph.md) has since replaced the verdicts that were made one at a time.

## Planning without all measurements

| Option for a host that is up but silent | Consequence |
|---|---|
| Omit it | The planner removes a working host |
| Wait for it | One host blocks every change of the session |
| Replicate measurements | 2,000 log entries a second at 4,000 hosts, against 50 for changes |
| Mirror its neighbors' reports, and commit only its uplink, inside the plan entry | Chosen: no further log entry |

## Hearing of it late

[Dormant routes](#dormant-routes) replaced the mechanisms of this section and the next.

A host with a slow director connection can recover before it receives the withdrawal of its routes. Its tracks then stopped again, for as
long as it had been down. These options were compared by reasoning:

| Option | Consequence |
|---|---|
| The state machine withholds the withdrawal | Replaying a stored log would give other revisions |
| The gateway skips it | A host that resumes at another replica keeps the old routes forever |
| The host guesses from routes without receivers | Shedding looks the same |
| The gateway sends `MarkedDown` first, and the host keeps its routes for two round trips | Chosen: no effect on a fast connection, and an unsubscription still ends a route |

## A false down status before a director outage

In seed 812 of the [independent check](independent-check.md), a live host's tracks froze for 5.8 s. The leader's log shows that stalls got seven
of the eight hosts declared down within 0.4 s. The last were proposed as up 0.4 s before the leader was killed, and a plan waits up to 400 ms
for such a host's links. Two hosts had also been down for 0.1 s, 6 s earlier.

A brief outage now gives a host the grace period of a stalled one. In the simulator, a host was cut off for 200 ms, and 3 s later for 280 ms,
just before all directors crashed for 5 s. Release 0.1.2 froze for 4.2 to 4.5 s on 10 of 10 seeds, and 0.1.3 on none.
A first or a longer pause at that moment still costs the host its routes until the directors return, as a restart does. A grace period for
every host would only narrow that case, and would delay each replanning by 250 ms.

## Dormant routes

In 0.1.3, "down" withdrew a host's own tracks and subscriptions, so a false verdict stopped healthy media: for the round trip to the
director, or for a whole director outage. A grace period, two pause predictors, a flag on the wire and prolonged routes each narrowed that.
Now the verdict removes only relay and backup duties, and all of them are deleted. These options were compared by reasoning:

| Option for the routes of a down host | Consequence |
|---|---|
| Keep and charge them | Its own uplink is gone but its demand stays, so near capacity the orphans lose their backups or are shed |
| Keep them uncharged and unmarked | On its return, a leaf without a backup outranks planned children at a full parent |
| Keep them for 10 s | A host that returns later during an outage stays frozen |
| Append them after planning, marked, until the incarnation ends | Chosen. The search does not see them, and suppliers admit them last |

One dormant copy is not free: that to a relay node, which is present although its private child is not. Such a node releases its copy
every 100 ms, which costs its child about half a second on its return.

Simulator, with sums over the seeds:

| Scenario, seeds | Metric | 0.1.3 | Dormant routes |
|---|---|---|---|
| 5 of 10 uplinks stall for 3% of 30 s, 10 | Missed frames | 9,005 | 56 |
| `stalls`, 8 | Missed frames; longest freeze | 371; 733 ms | 262; 467 ms |
| `heavy`, 8 | Missed frames; median protection restore | 0; 367 ms | 0; 397 ms |
| `stampede`, 6 | The same | 0; 162 ms | 0; 161 ms |
| `overload`, 4 | Missed frames; shed subscriptions | 20; 913 | 19; 914 |

The 56 frames do not come from verdicts. Without changes and edits, those stalls cost 44 frames with directors and 57 without any.
The traced ones met consecutive stalls of one uplink.

## Outage timers

A link outage was hidden from the planner for 200, 500 or 1,000 ms. One timer does not suffice:

| Timer | Missed frames, 20 cut links among 10 hosts | Runs that report a false `shed`, hang among 40 hosts |
|---|---|---|
| Three timers | 77 | 0 of 12 |
| 200 ms | 77 | 2 of 12 |
| 500 ms | 117 | 0 of 6, including those two; but a failed host's children can report it 600 ms before its other peers |
| 1,000 ms | 178 | Not run |

Two remain: 200 ms if both ends have lost only each other, and otherwise 1 s. The first was later extended to [cuts between networks](network-cuts.md).

## The return near capacity

At a demand of 0.8, a returned host sometimes left a subscription shed for good. Its subscriptions passed admission as new ones, into trees
that had changed meanwhile. With four to eight copies an uplink, the search often misses the packing with all backups that existed before.
The table counts planner histories of 6 to 12 hosts that began without a degradation, in which one host fails and returns:

| Rule for subscriptions that a failure stopped | Ends with `shed` | Ends with `unprotected` |
|---|---|---|
| Admit them as new | 72 of 324 | 1 |
| First place them without a backup | 76 | 10 |
| First place them like orphans, also on reserves | 10 | 173 |
| Do that only after admission has failed | 13 | 55 |
| Also move one child of a full parent like an orphan | 6 | 62 |
| Also cover the video that the returned host's audio preempts | 0 of 951 | 187 |
| Also wait while anything else is staged (chosen) | 0 of 951 | 139 |

The first guess for the last six was a move that the search missed. The two that were traced had been preempted by audio.
Without the wait, one of about 3,600 random histories never settled: each run preempted the subscriptions that the previous one had resumed.

Resumption could also give a reserve to a new subscription: by moving one that the same run had admitted, or by moving a child back to
a parent whose copy a new one had taken. The validator then rejected every plan of the session. Of 3,000 histories near capacity, 39 had
a rejection; 6 after forbidding the first move, and 0 of 6,000 after forbidding both.

## The return without directors

Four campaign schedules froze until the directors returned. They had two causes:

| Cause | Change |
|---|---|
| The parent had no spare uplink, and the child had missed the route, so it could ask nobody else | The parent advertises the stream to a dormant child that it declines |
| The subscription had been shed before the failure, and `inactive` hid that | It has the cause `uplink_capacity`, as does one whose dormant path lacks spare uplink |

The checker excuses only video with that cause, and only where it allows shedding. The report is conservative: a lease may still
find spare uplink at another member. Choosing dormant parents by spare uplink was not built, because a suspect publisher adopts no route.

## Votes from idle links

The time to restore protection in `relay-failure` had two modes, near 250 and 550 ms, and its median over 20 seeds moved between them:
277 ms in 0.1.3, 310 ms with dormant routes and 543 ms after later changes. The guess was the new pacing of reports. The traces showed
instead that 17 to 22 of the 39 neighbors had fast heartbeats from the victim and reported within 330 ms. The others reported after
475 to 830 ms. So the mode depended on whether the plan gave the victim 20 receivers.

| Option | Protection restore | `loss-bursts`, 56 seeds: mean missed frames; mean longest freeze |
|---|---|---|
| Wait for the idle links | 543 ms | 6; 118 ms |
| Each receiver asks three peers to probe | 257 to 303 ms, on four slow seeds | 11; 201 ms, because probes meet loss bursts |
| Each receiver tells all peers, which probe after three such messages (chosen) | Median 247 ms, maximum 303 ms | 4; 74 ms |

Counting only the receivers' votes was rejected by reasoning: the other hosts would vote the same host up again.

## A cascade of false verdicts

When all 16 uplinks stall for 10% of the time, seven hosts went down within 0.3 s. The plan moved their relay duties to the others, while
their dormant copies kept flowing. Now, for 3 s after a status change, a vote needs an outage of 300 ms. A second real failure in that
period is replanned that much later. The scenario is that of `repair_does_not_overload_stalling_uplinks`:

| Version, seeds | Mean missed frames | Longest freeze: median; maximum |
|---|---|---|
| Undamped, 1 to 12 | 1,077 | 1,517; 2,433 ms |
| Damped, 1 to 12 | 755 | 1,033; 3,100 ms |
| 0.1.3, 13 to 24 | 2,096 | 1,317; 3,533 ms |
| Damped, 13 to 24 | 766 | 1,500; 2,000 ms |

500 ms instead of 300 ms gave identical runs. The 3,100 ms had no dormant node: frames arrived near their deadline through stalling relays, on changing routes.

## A wrong guess

Retirement first waited 200 ms to share planner runs, unless the plan listed a degraded subscription.
With an early planner that deferred changes of a stream in transition without listing them, a
subscriber that restarted after 100 ms had no route 500 ms later. With 20 ms it has.
