# 25,000 hosts on one machine

Every host keeps a link to every other host of its session, with a heartbeat each 250 ms when idle. For 1,000 sessions of 25
that is 2.4 million encrypted datagrams a second before any media, and 25,000 daemons of about 20 MiB need 500 GiB. The
director sees none of that traffic, only its result: a measurement per host every 2 s. The options were compared by this
arithmetic; only the last was built.

| Option | Consequence |
|---|---|
| Real hosts as tasks of one process, with UDP | Even the 400,000 datagrams a second of `fleet` would compete with the directors for the CPU, and each stall would look like a host failure |
| Real hosts with an in-memory network | Saves the system calls but not the timers and the encryption |
| Slower heartbeats for the test | A product switch that only a test needs |
| A scripted client of the control protocol | Cheapest, but a second implementation of revisions, route acknowledgements, edit decisions and timeouts |
| The real `HostCore` and `DirectorLink` without peers | Chosen. The driver takes the peers out of the director's messages and fills the links into the core's measurements |

The hosts need not communicate: each reads the others' outages from the roster, so a session can span any number of processes
and machines. The roster is a file, and not the scenario, so that a shard does not expand 1,000 sessions to run four hosts.

What this leaves out: links that flap, uplink estimates that move, and any delay between host and director. Each would add
planner runs. A control host also adopts a route at once, and accepts every edit, because it has sent no frame.

## Metrics that had to be added

Saving a change never waits for planning, and a control host expects no frame. So a leader that had stopped planning would
have passed: in the first runs of `fleet-headroom` only the one media session showed it. Control hosts now record the routes
that they receive (`plan_latency_p99_ms`), and the engine records the leader's term (`election_count`).
