# Deciding that a host is down

Media flows without directors, so a lost control connection says nothing about a host. A wrong "down"
removes working routes, while a late one only delays protection, because hosts repair by themselves.
The rule therefore errs toward "up".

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

## Planning without all measurements

| Option for a host that is up but silent | Consequence |
|---|---|
| Omit it | The planner removes a working host |
| Wait for it | One host blocks every change of the session |
| Replicate measurements | 2,000 log entries a second at 4,000 hosts, against 50 for changes |
| Mirror its neighbors' reports, and commit only its uplink, inside the plan entry | Chosen: no further log entry |

## Hearing of it late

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

## A wrong guess

Retirement first waited 200 ms to share planner runs, unless the plan listed a degraded subscription.
With an early planner that deferred changes of a stream in transition without listing them, a
subscriber that restarted after 100 ms had no route 500 ms later. With 20 ms it has.
