# Planner: cost function and search

## Problem

All trees of a session share the same uplinks, and each uplink must also keep a reserve for the worst single failure. With
3 Mbit/s tracks a 25 Mbit/s uplink holds seven copies. The `heavy` workload needs six on average and the reserve takes the
seventh, so greedy placement alone sheds subscriptions. The planner also runs on every change, within about 10 ms.

## Measurements

`cargo run --release -p trackmesh-planner --example planner_figures`: 40 hosts, 5 seeds, each with 20 changes (4 of them scene
changes that replace 2 video and 2 audio subscriptions at every host) and one host failure. "Keyframe" is the p99 of
propagation plus the longest keyframe burst on the path, in ms. It is computed from the plan, without cross traffic or loss.
"Shed" is the most subscriptions shed in any settled plan. Each row changes one thing from the first.

| Variant | Keyframe: reference | global | heavy | Shed: heavy | demand ratio 0.85 | Edges moved per scene change, reference |
|---|---|---|---|---|---|---|
| Burst weight 0.5, uplink price 60, reserve price 20, move cost 15, three rebuild orders | 143 | 220 | 224 | 0 | 4 | 54 |
| Bursts ignored | 210 | 283 | 243 | 0 | 0 | 24 |
| Burst weight 1 | 143 | 220 | 237 | 1 | 3 | 73 |
| No uplink price | 143 | 220 | 229 | 0 | 1 | 54 |
| Uplink price 120 | 146 | 220 | 227 | 0 | 2 | 60 |
| No reserve price | 149 | 224 | 267 | 1 | 9 | 53 |
| Reserve price 60 | 144 | 220 | 225 | 0 | 0 | 58 |
| No move cost | 144 | 220 | 225 | 0 | 4 | 94 |
| Move cost 40 | 147 | 221 | 224 | 0 | 4 | 40 |
| Admission only adds leaves | 142 | 220 | 219 | 26 | 27 | 57 |
| Admission searches 12 parents, 8 times a stream, not 4 and 2 | 143 | 220 | 224 | 0 | 0 | 54 |
| No rebuild for delay | 172 | 260 | 321 | 1 | 8 | 33 |
| One rebuild order (nearest first) | 148 | 227 | 235 | 0 | 3 | 51 |

## Decision

Reserve price 60, move cost 25, and 12 parents searched up to 3 times a stream; the rest as in the first row.

- Moving other edges during admission is what makes `heavy` fit.
- Rebuilding each changed tree and charging for bursts give most of the delay gain.
- A wrong guess: the uplink price was expected to decide packing, and it hardly matters, because capacity is a hard constraint
  during placement. It stays because it leaves headroom for transitions: without it a reference scene change stages 0.5
  subscriptions on average instead of 0.1. The price on *additional reserve* matters more. It concentrates backups for
  different failed hosts on uplinks that already hold a reserve.

## What failed

- Assigning each request its turn in the fair order before admission began: a failed request used up its host's turn, and
  hosts lost between 1 and 5 videos in `overload`. The order now follows the tracks that each host has actually received.
- Deciding after the repair phase that a stream over a collapsed uplink may be replaced at once. The random histories showed
  such routes keeping former subscribers and an old bitrate. The decision is now made when the plan is loaded.

## Reserves in overload

Simulated `overload` delivered 76.5% to 77.7% of all uplinks on time, against a goal of 78%. Placement chose the fastest parent and only then a
backup, so small trees created reserves on many hosts, and each reserve displaces a 3 Mbit/s copy. `planner_figures overload`, with each
variant applied only above 90% demand (these variants were not committed):

| Variant | Payload, % of uplinks | Keyframe, mean ms |
|---|---|---|
| Unchanged | 80.2 | 124 |
| No uplink price | 80.4 | 122 |
| Ten times the reserve price | 80.1 | 124 |
| The cheapest parent whose backup needs no new reserve | 82.0 | 132 |

The last stays. In the simulator, `overload` (seed 101) went from 76.7% to 80.7%. `relay-failure` at a demand ratio of 0.88 (12 s, seeds 2
and 3) went from 450 and 0 missed frames, with 6 subscriptions shed, to none missed and 1 briefly shed.
