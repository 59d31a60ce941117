# Delay: scheduler order, planner weights and keyframes

## Problem

`heavy` had a video p99 of 265 ms against a goal of 220. `lab explain` attributed about half of the slowest frames' delay to queues. A
3 Mbps keyframe takes 30 ms a copy, and the scheduler interleaved the copies, so every child received its last fragment last.

Commit `916e913` has the variants behind `TRACKMESH_EXPERIMENT_NAME`; `repair.md` gives the method.

## Scheduler order

`heavy`, 6 to 7 s. Seed 3 has 40 hosts, seeds 4 and 5 have 30. Times are ms.

| Order within a class | Video p99 | Keyframe median | Keyframe p99 |
|---|---|---|---|
| Oldest capture first | 211, 217, 214 | 151, 150, 155 | 279, 310, 286 |
| Small frames first: each 8 fragments count 8 ms younger (seed 3) | 217 | 194 | 305 |
| Large frames first: each 8 fragments count 8 ms older (seed 3) | 213 | 153 | 264 |
| Older by the link's delay (`LEAD=1`, seed 3) | 238 | 135 | 303 |
| Older by 25 ms for each hop below the receiver (`HOP=25`, seeds 4 and 5) | 194, 212 | 124, 134 | 237, 260 |
| Link delay and 25 ms a hop | 204, 191, 196 | 121, 122, 129 | 236, 249, 247 |
| Link delay and 50 ms a hop (seeds 4 and 5) | 192, 199 | 121, 120 | 238, 258 |

The scheduler uses the link delay and 35 ms a hop. The link delay alone is worse than nothing, presumably because a distant leaf then
precedes a near relay with a whole subtree.

A frame that was still arriving also counted as a hole, and was fetched a second time through a full uplink. It no longer does while
fragments arrive. With the new order, that took the hole requests of a full `heavy` run from 849 to 168; it was not measured alone there.

## Planner weights

`planner-search.md` chose the weights from plans alone. In the simulator (`heavy`, 24 hosts, 4 s, seeds 4 to 6, mean):

| Variant | Video p99, ms | Keyframe p99, ms | Shed, sum |
|---|---|---|---|
| Burst weight 0.5, uplink price 60, reserve price 60, move cost 25 | 190 | 242 | 0 |
| Bursts ignored | 232 | 255 | 0 |
| Burst weight 1 | 193 | 241 | 0 |
| No uplink price | 201 | 254 | 4 |
| No reserve price | 192 | 231 | 0 |
| Reserve price 200 | 191 | 241 | 0 |
| No move cost | 203 | 243 | 1 |
| Move cost 80 | 194 | 240 | 1 |

No variant is clearly better, so the weights stay.

## Keyframes after a scene change

A wrong guess: that the slow frames of `heavy` came from all encoders answering keyframe requests at once. The encoders of the built-in
scenarios ignore requests. With encoders that answer (reference load, 24 hosts, a scene change every 3 s, seeds 4 to 6):

| Who asks the encoder | First frame to first keyframe: mean (worst), ms | Video p99, ms |
|---|---|---|
| The subscriber, on its first delta frame | 144 (276) | 160 |
| The publisher, when a route adds a subscriber (`SPREAD=1`) | 90 (211) | 161 |
| The same, with the tracks spread over 300 ms | 140 (342) | 153 |
| The same, spread over 600 ms | 196 (640) | 156 |

The publisher asks at once. Spreading costs more time than it saves.

## Stripes

Built later; see `stripes.md`. The model in `design-choice.md` predicts 7% of the p99 in `heavy` and nothing at the reference load, for four times the
routes, segments and leases. The scheduler order gained as much.
