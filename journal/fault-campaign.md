# Random faults on small sessions

A 40-host run costs over 30 CPU-s, too much for 10,000 schedules. A session of 6 to 8 hosts with a
fifth of the bitrate and the same demand ratio costs 0.3 s, and still relays, repairs and sheds. Its
uplinks of 0.8 to 3.6 Mbps also exposed costs that are negligible at 25 Mbps.

## Bugs found

| Seed | Rule | Cause | Fix |
|---|---|---|---|
| 1 | P2 | A track added under a removed track's name started at sequence 0 | It continues the sequence, and supersedes the old track at subscribers |
| 4 | P2 | A subscriber that restarted within 400 ms delivered frames again | It skips frames captured before its join |
| 1009 | P2 | A handshake spanned a pause, so buffered frames looked 200 ms younger | The whole round trip counts until the first feedback |
| 37 | P4 | A restarted publisher answered `too_late` for a frame that was never sent | `publisher_unavailable` |
| 5186 | P4 | A new leader did not wait for a former subscriber | Every performer that is up must answer |
| 63 | Recovery | The uplink estimate stayed at its minimum | [uplink-estimator.md](uplink-estimator.md) |
| 253 | Recovery | Both ends of a link changed address | Peers tell a host its address, and it tells the director |
| 184 | P5 | The last route of a removed track was never sent, so never retired | It is sent to its publisher |
| 2693 | P3 | A publisher stayed with a silent replica for 3 s | 2 s; at 2.5 s seed 4921 failed |
| 2789 | P3 | Five-hop chains on slow uplinks were late, and their repairs kept them so | A hop's delay includes serialization |
| 6321 | P3 | An unplanned lease filled a slow uplink | A fixed headroom for signaling |
| 2433 | Recovery | A downgrade interrupted a subscription although demand fit | Only in overload |
| 2522 | P8 | Each appended route postponed a removal | [planner-transitions.md](planner-transitions.md) |
| 22919 | P5 | A lease for lag needed more headroom than the plan reserves | A planned backup admits every cause, nearest to the publisher first |
| 34345 | Gate | An audio lease displaced a planned video copy, and never ended at 10 frames a second | Unplanned leases rank last; consecutive frames count as activity |
| 55112 | P3 | A weak publisher's only reserve was the copy of a child that was alive and forwarded nothing | An orphan's second request takes that copy for 1.5 s |
| 58754 | P3 | Each new route restarted the detection of lag, and its backfill kept a full uplink late | The repair carries over; a short backfill after a refusal |
| 41381, 58754 | Gate | Leases filled a publisher's uplink, so its queue stayed at 330 ms and no receiver could relay in time | [A standing queue goes last](#standing-queues) |
| 77008 | P3 | An orphan left the publisher before its queue had drained | It waits one deadline |
| 53985 | Gate | Retransmissions into a link that dropped all media delayed every other copy | From 15% loss, they go last |
| 41254 | P1 | The welcome timeout grew with the host's own pause | It grows with the duration of the attempt |
| 57140 | P7 | Publisher and subscriber both restarted, and the publisher's clock had been ahead | The publisher holds back the earlier timestamps |
| 46575 | P4 | A publisher resumed after its incarnation had expired, and reached a subscriber that was down too | It publishes nothing for up to 1 s after a pause of 2 s |
| 67111 | P4 | An `indeterminate` next-frame edit took the directors' time, which frames had passed | Subscribers report their newest timestamp |
| 44511 | Recovery | A route issued for latency ended an upgrade's wait for a keyframe | Only a change of subscribers ends it |
| 74092 | Recovery | After a reverted upgrade, the subscriber waited for the rendition that it had lost | It takes another rendition as soon as its route ends |
| 37686 | Recovery | Signaling took up to 155 kbps, and 118 kbps were left for it | 6% of the uplink, from 80 to 130 kbps |
| 24886 | P5 | The uplinks were full before the second relay node had connected | Joining hosts wait for it; it cannot join below the host that it protects |
| 30744 | Recovery | A reservation lacked the edges of its relay nodes, and newer ones took its retirement | It records them, and the oldest goes first |
| 108679 | Recovery | After a cut, loss among sparse packets was measured as a downlink of 32 kbps, which shed the host's video | Heavy loss counts only if most arriving bytes are video, like the other symptoms. A downlink that audio alone overloads is therefore not detected |
| 448982 | P2 | A host rejoined behind a full router queue, and its frames looked younger by half of it | An increase over the previous connection's round trip counts as inbound delay |

The trace of seed 296 also showed hosts flooding each other with expired segments.

## Freezes after recovery

Seeds 99387, 102533, 108168, 109321 and 109819 froze video for more than 500 ms after recovery. The subscriber stayed in the route.
Descendants requested leases for lag and holes from a weak publisher, which declined copies; in two seeds, frames waited about 300 ms in
its queue. All five pass since the change under "Standing queues". [slow-uplink-repair.md](slow-uplink-repair.md) traces the sources of such queues.

## Director messages at the uplink limit

Seeds 200382, 208195 and 209086 exceeded a limit of 1.2 to 1.5 Mbps by up to 1.5% in one second. Each such second ended with an unpaced
burst of 3 to 8 kB soon after the directors returned. The pacer charged messages to the director only after they had left. A fixed reserve
would have cost such an uplink 5%. A message now waits until the 1 s window has room, and datagrams leave that room free. The summaries
of 20 seeds of each built-in scenario did not change.

## Standing queues

Shorter backfills removed only one source of a backlog, and seed 58754 failed again. Now, when the uplink's queue has been at least 180 ms
for 300 ms, the queued video goes behind newer frames. With the fault of both seeds shifted by ten offsets from -90 to 130 ms,
15 of 20 runs failed before, with freezes of up to 5.8 s, and 2 after: 58754 at +90 ms (2.4 s) and 41381 at -90 ms (2.25 s).
Both pass since [backfills are limited](slow-uplink-repair.md), and a test runs five offsets of each.

## Checks that were wrong

These demanded what no system can do, or what the design excludes. Each exception is limited to its cause.

| Seed | The check required | It now |
|---|---|---|
| 1529 | `indeterminate` agrees with a subscriber that crashed | Binds survivors only |
| 201, 296 | Frame age within 20 ms when a clock steps during a pause or behind a full queue | Allows the step, or 100 ms, in schedules with both kinds of fault |
| 34 | Frames between the two ends of a cut link, without a director | Excludes that pair; `mixed-faults` still requires them |
| 525, 2302 | A staged or just saved subscription starts without a director | Waits for the director |
| 208538, 305241 | The same, because a frame of the host's previous subscription was still in flight and counted as the start | Counts only frames captured after the publisher applied the change, or 200 ms after the save |
| 327 | No interruption by a downgrade in overload | Excludes reported staging there, and rejects staging that lasts |
| 75976 | A host leaves a restarted replica that lost its hello, although the simulated TCP never retransmitted | Simulates the retransmission, and so the reset |
| 76619 | No shedding at demand 0.67 while a host receives everything and sends nothing, which makes it 0.78 | Allows shedding down to 0.7 of the other uplinks during that fault |

Two checks became stricter: any network or
director fault used to suspend P1's catch-up and P8's removal for all hosts, and catch-up was checked only at the end.

## Needless shedding

At first every schedule excluded shed subscriptions, and a private host allowed lasting shedding (seed 427). That exception was
wrong: it hid that the planner never moved other hosts off a full relay node. Shedding now counts as a freeze up to a demand of 0.67.

| Check and planner | Failures |
|---|---|
| In overload, the unshed demand must reach 0.67 of the uplinks | 94 of 1,000, of which 10 at a demand of 0.67, all of private hosts |
| It must reach 0.5; capacity is released along the whole relay path | 10 of 7,500 |

The bound of 0.67 was dropped before it was committed. An overloaded uplink here holds two or three video copies, and with reserves,
plans without any idle copy reached only 0.66. A single relay node adds little, because other uplinks must reserve all that it sends.

What failed:

- Forbidding moves of a staged subscription's edges postponed 4 of 170 staged subscriptions instead of 2.
- Giving audio a video reserve at any demand below overload left five subscriptions unprotected (seed 45600). It now stops at 0.75.

## Missed frames in the built-in scenarios

Neither was caused by a relay failure. In `version-skew` (seed 419, 9 frames), a new subscription was staged for 6.9 s, over several
retirements by slow publishers. In `director-outage` (7 of 20 seeds, up to 38 frames), all misses began 1.6 s after the directors returned.
In the traced run, they were new subscriptions whose publisher had not reconnected: the simulator's own copy of the reconnection policy waited up to 1.8 s
between attempts, and the daemon's 1 s. Both now run `ReconnectPolicy`. Seeds 419 and 401 then missed no frame; the planner had changed too.

## Injected bugs

| Bug | Failures in 100 seeds |
|---|---|
| A restarted publisher ignores the edits in its snapshot | 10 (P4) |
| It does not withhold frames for a pending edit | 2 (P4) |
| `indeterminate` does not wait for subscribers | 2 (P4) |
| No repair lease is ever requested | 2 (freeze); with a director, replanning meets the 2 s limit by itself |
| Retries carry no idempotency key | 1 (recovery) |
| The pacer runs 10% too fast | 0. Repeated with the 1 s window that also limits the rate: no host exceeded its limit in any second |
| The pacer and that window both allow 10% more | 0, although 19 seeds exceeded the limit by up to 4%: admission keeps saturation too short to fill the 100 ms bucket of the P6 check. The campaign now also gates `max_uplink_utilization` at 1 |

## 10,000 fresh schedules before 0.3.0

Of the seeds from 9100000, 29 failed. The build was that of "Probe gently beside a broadcast", before the last changes to the
estimators. Only the P2 and P6 failures were traced.

| First violation | Schedules | Worst |
|---|---|---|
| Gate: a freeze over 2 s | 9 | 4.5 s, with no decodable picture for 9.5 s (9105940) |
| Gate: a protected freeze over 500 ms | 8 | 1.75 s (9100403) |
| Recovery: a freeze | 5 | 2.4 s (9103913) |
| Recovery: the uplink estimate | 1 | Half of the limit, 8 s after the last fault (9109264) |
| P3 | 3 | 3.0 s (9104876) |
| P5 | 1 | 2.12 s (9105734) |
| P2 | 1 | Four frames of 521 to 525 ms (9104455) |
| P6 | 1 | 117 ms of traffic beyond the limit (9101703) |

**P2, seed 9104455: in the product, and [since fixed](bugs/clock-jump-behind-a-queue.md).** The publisher's uplink fell to 81 kbps, and 60 ms later its clock stepped forward by 445 ms.
After a step, a link takes the shortest transit time since then for an empty queue, but every packet now waited at the router. The relay node
computed ages that were 148 ms too low for at least 450 ms, and three subscribers inherited the error. Without the step, the seed passes.
This is the limit of seeds 201 and 296. Their allowance of 100 ms is the queue's length, and omits a packet's own serialization, up to 127 ms at this rate.
The allowance was not raised.

**P6, seed 9101703: in the simulator.** A host had closed its director connection during a cut. When a `director_delay` ended, 284 messages of that
connection arrived at once, and the simulator recorded about 40 kB of TCP acknowledgements for their 2.3 MB. A closed socket answers with a reset instead,
and the pacer never saw those messages. Recording acknowledgements only for the current connection removes the violation. That change is not applied,
because it alters what a fault test counts and has had no independent check.
This does not explain the excess that one `gallery` run showed on real processes.

Nearly all of the 2.3 MB were 266 renewals of up to 12 kB, sent while a cut-off publisher got an edit every 20 ms.
Each renewal is sent whole. That cost is not fixed.
