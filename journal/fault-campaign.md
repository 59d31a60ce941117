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

The trace of seed 296 also showed hosts flooding each other with expired segments.

## Checks that were wrong

These demanded what no system can do, or what the design excludes. Each exception is limited to its cause.

| Seed | The check required | It now |
|---|---|---|
| 1529 | `indeterminate` agrees with a subscriber that crashed | Binds survivors only |
| 201, 296 | Frame age within 20 ms when a clock steps during a pause or behind a full queue | Allows the step, or 100 ms, in schedules with both kinds of fault |
| 34 | Frames between the two ends of a cut link, without a director | Excludes that pair; `mixed-faults` still requires them |
| 525, 2302 | A staged or just saved subscription starts without a director | Waits for the director |
| 327 | No interruption by a downgrade in overload | Excludes reported staging there, and rejects staging that lasts |
| 427 | No lasting shedding at demand 0.67, also for a private host whose relay nodes are full | Allows it, and requires of all schedules that every estimate and link recovers |

The last row may hide poor packing of relay nodes. Two checks became stricter: any network or
director fault used to suspend P1's catch-up and P8's removal for all hosts, and catch-up was checked only at the end.

## Injected bugs

| Bug | Failures in 100 seeds |
|---|---|
| A restarted publisher ignores the edits in its snapshot | 10 (P4) |
| It does not withhold frames for a pending edit | 2 (P4) |
| `indeterminate` does not wait for subscribers | 2 (P4) |
| No repair lease is ever requested | 2 (freeze); with a director, replanning meets the 2 s limit by itself |
| Retries carry no idempotency key | 1 (recovery) |
| The pacer runs 10% too fast | 0; the campaign is a weak test of P6 |
