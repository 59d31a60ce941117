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

## A wrong guess

Retirement first waited 200 ms to share planner runs, unless the plan listed a degraded subscription.
With an early planner that deferred changes of a stream in transition without listing them, a
subscriber that restarted after 100 ms had no route 500 ms later. With 20 ms it has.
