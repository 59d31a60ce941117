# Repair: triggers, backups and redundancy

## Problem

A silent relay failure must cost no frame, and should leave no delivery gap over 200 ms. The first version missed no frame at the
reference load, but its gap reached 240 ms, and `global` missed frames with and without a failure. `lab explain` showed where: in
`global`, a typical late hop was `path 98 + detection 101 + backfill 89`, a backup on another continent.

## Structure

These choices were made by reasoning, without building the alternatives.

- **One segment carries the route and the edit state.** Both change at a frame boundary, both must reach a host before it uses the
  frame, and both need the same announcement, request and expiry. One number in each fragment replaces two, and one mechanism
  replaces two. The cost is that an edit sends the route again.
- **Leases are per route, and backups announce routes.** A lease keyed by the failed host would cover later routes too, but the backup
  would then send on routes that the orphan has never seen. Instead a backup passes each segment to the hosts that it protects, so an
  orphan learns every new route and asks again. The cost is a round trip for each route issued during a failure.
- **The old parent is not told to stop.** Its copy is already in the plan, so it displaces nothing. After a false suspicion no frame
  waits for a restart message, and the parent's fragments are the evidence on which the child releases the lease.
- **Tracing is off by default.** It writes a JSON line for each frame at each host: 7 MB per host in a 34 s run, about 18 GB a day.

## Method

Commit `916e913` has every variant behind an environment variable, `TRACKMESH_EXPERIMENT_NAME`. All runs are simulated, and each row
changes one thing. Unless stated, they are shortened built-in scenarios with a manifest change every second. A variant also changes
which datagrams are lost, so maxima of single runs differ by about 30 ms without any cause.

## Triggers

`relay-failure`, 24 hosts, 6 s, seeds 4 to 6. A false repair is a lease that its holder released; counts are sums over the seeds.

| Trigger | Missed | Delivery gap, ms | False repairs | Hole requests | Duplicate fragments |
|---|---|---|---|---|---|
| Silence of 65 ms; advertisements close to the deadline | 0 | 180, 208, 185 | 85 | 27 | 848 |
| Advertisements only (`SILENCE=0`) | 0 | 284, 289, 348 | 0 | 35 | 376 |
| Silence, and advertisements from a frame age of 100 ms (`OVERDUE=100 MARGIN=300`) | 0 | 197, 178, 177 | 100 | 702 | 10,820 |
| Silence of 50 ms (`TIMEOUT=50`) | 0 | 197, 176, 222 | 100 | 14 | 1,120 |
| Silence, and the backup pushes when it suspects the parent (`PUSH=1`) | 0 | 168, 171, 187 | 65 | 22 | 1,388 |

Random loss hides the repair in these gaps, so the two best candidates ran again without loss: 30 hosts, 2 s, seeds 11 to 16.

| Variant | `relay-failure`: mean (worst) gap, ms | `global`: missed frames, sum (worst) |
|---|---|---|
| Neither | 190 (227) | 159 (115) |
| The planner weighs the link to the backup 4 times (`BACKUP_LINK=4`) | 169 (177) | 163 (115) |
| Push | 179 (226) | 70 (43) |
| Both | 167 (177) | 49 (27) |

Both stay. A backup notices a failure early only if the parent also supplies it with some track. Fast heartbeats to every backup were
not built: on all links they raise wire bytes from 1.083 to 1.110 (`link-protocol.md`). The final push also requires a short queue,
ranks last in admission and expires after a round trip plus 200 ms, so that a host that suspects all its peers cannot flood them.

## Retransmission against redundancy

On a link of 120 ms, a NACK and its answer arrive after the deadline. `global`, 24 hosts, 8 s, seeds 4 to 6:

| Variant | Missed frames | Wire bytes per payload byte |
|---|---|---|
| NACKs only | 46, 19, 1 | 1.090 |
| A host without a backup asks the nearest host of the route for a hole (`NEAREST=1`) | 30, 12, 1 | 1.090 |
| Audio twice where a retransmission would be late (`REPEAT=1`) | 29, 16, 2 | 1.101 |
| Audio and video twice there (`REPEAT=2`) | 5, 12, 1 | 1.164 |

The second and the last row stay. A lost video frame freezes its picture until the next keyframe, and the second copies use only an idle
uplink. Within a continent they are rare: `lossy` went from 1.1031 to 1.1036. `parity.md` has the later comparison with parity. Losses come in bursts of 3 datagrams
on average, so it needs an erasure code over several frames; that would save part of the 7% in `global`.

## Planned backups against the grandparent

40 hosts, seeds 2 and 3, with the scenario's own changes. In `stampede` the victim has a 200 Mbps uplink.

| Orphans go to | `stampede`: missed; gap, ms | The same with the directors down | Demand ratio 0.85: missed; gap, ms |
|---|---|---|---|
| The planned backup | 0, 0; 195, 298 | 0, 0; 288, 221 | 0, 0; 199, 197 |
| The grandparent, which declines above its uplink (`GRANDPARENT=1`) | 1, 0; 356, 244 | 0, 1; 354, 345 | 0, 0; 341, 309 |
| The grandparent, which accepts all (also `ADMISSION=0`) | 0, 0; 217, 203 | 1,278, 84; 1,435, 593 | 0, 0; 253, 204 |

A wrong guess: the overload was expected in every run. With a director, a new plan arrives about 300 ms after the failure, before the
grandparent's queue reaches the deadline. Without one, the freeze was 2.8 s in a run of 5 s. Admission alone prevents that, but the
search for another supplier takes nearly the whole deadline.

## What failed

16 hosts, 4 + 4 subscriptions, 1% loss, no fault, 10 s, seeds 11 to 16. The mean of the longest gap was 244 ms.

| Variant | Mean gap, ms |
|---|---|
| Retransmit unacknowledged audio as soon as the receiver reports silence (`TAIL=1`) | 269 |
| Let the silence timeout rise by at most 8 ms per loss burst (`TIMEOUT_STEP=8`) | 248 |

Neither stays. The longest gap of a full run is usually not the failure. It is a lost fragment on a 50 ms link, which takes about
140 ms to retransmit, of a keyframe or in a long burst. Only redundancy on all such links would remove that, we assumed, and full runs missed
the 200 ms goal. `parity.md` continues from here.

## A route that the orphan has missed

A child of the publisher has no backup, so only the publisher sends it segments. When their link failed just before a new route, the child
kept requesting the old one, and every supplier declined. Sending each segment to all such children would cost traffic on every change.
Instead, a supplier answers an orphan's request for an earlier route with its newest segment. In the stored schedule
`missed-route-on-cut-link-12251`, which has no director at that time, the freeze of 3.7 s became no missed frame.

## The child of a leaving relay

Under injected stalls, the promise check lost one frame in a rolling restart, 2.3 s after a stall. The child still depended on its parent at the exit,
and resumed 405 ms later. The first guess, a failure timeout that the stall had raised, does not explain why the handover had not moved the child.
Six traced processes, stopped together for 420 and 600 ms and restarted from 1.9 s later, showed the cause in 1 of 64 exits:

1. For 2 s after a stall, an uplink keeps a [reserve](uplink-estimator.md), which it gives to an orphan only if it cannot reach the parent either. A leaving parent still answers, so the backup declined.
2. The other members refused because they were not ahead of the child, to which the parent still forwarded.
3. The child avoids such hosts for 700 ms, so it had nobody to ask at the exit, 400 ms after the decline.

| Option | Assessment |
|---|---|
| Excuse such a loss in the check | Refused by an independent review as less strict |
| Hand over for longer, or repeat the decline at the exit | Not built. The same hosts would refuse for the same reasons |
| Send offload requests during the handover | Not built. An offload gets no reserve either |
| **The leaving host announces its own silence, and suppliers treat it as failed for 2 s** | Chosen. The backup gives its reserve, and any member whose supply avoids that host may grant a lease |

The announcement is the existing `Silence` observation, so no encoding changes. In the simulator, with six hosts at the check's bitrates and a restart 1.2 to 1.9 s after a pause of all,
6 of 200 seeds missed frames before, and none after. Each of the two effects has a test in `repair.rs`; their shares of that gain were not measured separately.
A child can still lose frames if no uplink has room, or if the announcement is lost and its retransmission follows the child's request.

## The rules in 0.3.0

A child asks its backup for a lease, and for the fragments that it lacks, when its parent is silent, declines, or lags behind what the
backup advertises. For a single stuck frame it asks only for that frame. A backup that itself finds the parent silent starts unasked.
If the backup declines or fails, the child tries the other hosts of the route.
It releases the lease once its parent delivers again.
