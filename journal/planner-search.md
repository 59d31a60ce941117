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

## First decision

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

That still left up to 21 reserves where about 8 suffice, because a reserve, once it exists, attracts backups for other failures. Each row is
the mean of 3 to 9 seeds with two scene changes, under the cost function of the next section.

| Variant | Payload, % of uplinks | Running subscriptions interrupted |
|---|---|---|
| Unchanged | 81.3 | 0 |
| Ten times the reserve price | 81.5 | 0.3 |
| Prefer the backups that already cover the most failures | 81.3 | 0 |
| Subscriptions that need no new reserve go first | 82.5 | 2.4 |
| Also, an orphan with children may take the edge of a leaf | 82.6 | 0.2 |

The last stays. Fewer reserves leave less room for orphans, and removing one orphan used to interrupt its whole subtree.

In the simulator 3 of 20 seeds still missed the goal, with 18 reserves. Most arose while the hosts were joining, before the session counted as
overloaded. Placement now avoids reserves as soon as the full manifest will not fit. On the 7 worst seeds, that alone raised the on-time payload
from 77.0-79.6% to 78.3-81.1%.

## Keyframe queues

`lab explain` attributed 176 of the 255 ms of the slowest delta frames in `heavy` to queues, and 114 of 167 ms in `relay-failure`. The cost
function charged a burst only to its own stream, and linearly, so some publishers had 9 to 14 children.

`planner_figures` now plays frames through the plan's uplink queues. Its video and keyframe p99 for the old planner were 210 and 260 ms in
`heavy`, against 212 and 259 in the simulator, so the weights were tuned on it. Rows are means of 5 to 8 seeds, each with two scene changes and a failure.

| Cost of a fan-out | Video p99, ms: reference | heavy |
|---|---|---|
| Half of the burst (the old planner) | 134 | 210 |
| 0.3 of the burst, a square term, and the mean queue of the uplink | 116 | 198 |
| Mostly the longest burst of the path, and that queue | 119 | 197 |
| A smaller share of the burst, that queue, and a fixed cost for each hop | 122 | 194 |
| **Only the square of the number of children, and that queue** | 114 | 189 |

| Search, with a cost close to the last | Video p99, ms: reference | heavy |
|---|---|---|
| Rebuilds and subtree moves | 117 | 189 |
| No subtree moves | 124 | 189 |
| No rebuild of unchanged trees | 117 | 188 |
| Ten times the rebuilds, and almost no cost for a move | 115 | 181 |

- The longest burst of a path is what a single keyframe experiences, and was expected to be the best model. It makes depth free, and
  each hop then adds the queues of other streams.
- Weighting an uplink's queue by its publisher's audience gained nothing.
- One rebuild order a tree is as good as three once subtrees move. That pays for the new search: the p99 of a reference run with
  validation fell from 4.7 to 3.3 ms (the faster of two alternating runs, on a loaded machine).

## Subscriptions that fit but were shed

`heavy` shed one or two subscriptions after some scene changes. The fair order gave the last free copies to large trees, which had other
parents, and running edges could not move until a retirement. Over 60 to 90 seeds of 11 events each:

| Admission | Subscriptions shed, mean per event |
|---|---|
| Fair order | 0.05 |
| Small trees first, if that serves all | 0.01 |
| Also a second and third attempt with the failed ones first | 0.01 |
| Small trees first, a former parent as the backup, and chains of moves over several retirements | 0 |

## Two relay nodes

In `overload-relays` the 400 video copies must still fit after one relay node fails: 280 on the hosts and 150 on the other relay node. Each
tree spends a copy on each relay node in it, and the hosts need reserves, so the spare 30 copies allow relay nodes in about 10 trees. They
had joined over 20, wherever a subscription first failed to fit. They now join only the largest trees.

| Demand of those trees, as a multiple of one relay node | Shed, mean (4 to 6 seeds) |
|---|---|
| No limit, and without chains of moves | 27 |
| 1.6 | 2.3 |
| 1.4 | 0.2 |
| **1.2** | 0 |
| 1.05 | 3.0 |

The scenario is at the limit of what fits: on 10 more seeds, one subscription of one seed was shed.

## Weak publishers

A publisher that can send each track once but holds no reserve could serve only one subscriber of it: a second needs the publisher as
its parent or backup. But the publisher stops sending to a child after 400 ms of silence, so that child's copy can repair one orphan. With this,
`weak-publishers` shed 0, 4 and 7 subscriptions instead of 16, 21 and 15 (`stripes.md`). In
`examples/scenarios/weak-publisher-failure.toml`, that child hangs while the directors are down: 5 seeds froze for 700 to 767 ms.

The same credit at every host would remove most reserves. It was not built: those repairs would lose frames, and a relay that is
slow but alive frees no copy.

## A plan above an uplink

In campaign seed 23079 the validator rejected a plan. A placement that names its parent skipped the capacity check, because the node had
normally just left that parent. But a relay node, added to replace an unreachable backup, had taken the node's edge in between. Now only an
edge that the node holds at that moment is exempt. 14,000 random histories with single lost links did not find this case.

Longer random runs found a second case. A backup assigned early in a run lost its reserve to a later orphan, but only until a retirement, so the
check of the settled loads kept it. Such backups are now withdrawn.

## Capacity for a missing backup

The planner used to move load away from any possible backup and withhold that capacity, also where the backup then failed for another
reason. In one random history seven of nine hosts withheld capacity indefinitely. It now searches for the complete result as if all routes had retired,
and withholds capacity only while one is retiring.

Two such preparations can still undo each other's first step. In 2 of about 15,000 random histories, both with several collapsed uplinks,
one route kept changing between two valid trees; see `bugs/route-alternates.md`.

## Results in the simulator

All of the above together with the shorter retirement, and with the transport changes of the same period. Seeds are from 401, and some
were used for diagnosis. `heavy` ran on `ad23eef`, the others on `cc39d20`, each before its last rebase.

| Scenario | Seeds | Result |
|---|---|---|
| `heavy` | 20 | Nothing shed. Video p99 187 ms in the median and at most 209. Subscribe latency p99 435 to 598 ms. One seed missed 11 frames. |
| `overload` | 20 | On-time payload of 77.9% to 81.7%; one seed is below 78% |
| `overload-relays` | 7 | One subscription shed on one seed |
| `overload-renditions` | 7 | Nothing shed; freezes of at most 200 ms |
| `relay-failure` | 7 | Video p99 112 ms and keyframe p99 155 ms in the median |

## A demand ratio of 0.88

With 2 Mbit/s tracks, 0.1.1 shed 4 to 13 subscriptions on three of the seeds 601 to 604, and 0.1.0 had carried that load. The demand is 92.6%
of the budgets, and chains of moves were searched only up to 90%. When a subscription failed, no uplink had a free copy and reserves held 27 to 29.

The table counts plans alone: 30 seeds in which hosts join over 300 ms, the manifest changes every 3 s for 30 s, and one host fails.
The driver of these runs was not committed.

| Change, each by itself | Subscriptions ever shed | Seeds with one |
|---|---|---|
| None | 107 | 15 |
| Search chains of moves up to 95% | 0 | 0 |
| Avoid new reserves during the joins from 90% instead of 100% | 59 | 11 |

Both stay, because the second also halves the waits for a second retirement. Avoiding reserves from 80% lowered those of `heavy` from 91 to
79 Mbit/s, but raised its worst modelled video p99 from 227 to 250 ms, so it was dropped.

## The rule for weak publishers

An independent review found the validator's exception for weak publishers too wide. It covered audio and every publisher within 85% of its uplink,
and it overstated the load of the committed plan. The validator and `tests/planner/capacity_rule.rs` now state the exact rule.

Comparing that rule with the hosts found a violation of P3. A publisher whose estimate was below its limit never took the copy of a child that
still heartbeats. With the directors down, the orphans froze for the remaining 8 s of all four runs. Now only a recent decrease of the estimate prevents the
bypass, and six seeds froze for at most 1,033 ms. The freeze repeats, because the child regularly gets its copy back to show whether it has recovered.

## Failures from the campaign

| Seed | Cause | Change |
|---|---|---|
| 406432 | Part of a chain of moves served a subscription, which was still reported as shed. The validator rejected the plan | The search checks the tree before it reports a failure |
| 308695 | A private host needed both relay nodes, which were full with a tree that needed only one | The search may rebuild another tree without its relay nodes |
| 433451, 600983 | New audio at a full publisher shed running video, which a chain of moves restored 600 ms later | The chain is searched before any preemption |
| 702350 | Both ends of a broken link depended on one reserve, and the backup declined one | Such copies count against the backup's budget |

The first version of the last change also charged a weak publisher for the copy of a child that it could not reach. Two orphans then took
that backup in turns, in 1 of 15,000 random histories.

Moving a preempted video subscriber onto its backup's reserve was tried for campaign seed 462648. The seed still failed on
`e5ea6a0`, so the change was dropped.

## Audio shed ahead of video

Two stored schedules lost audio in overload while the same uplink carried video. Both now pass.

| Schedule | Freeze | Cause | Choice |
|---|---|---|---|
| `preempted-audio-12379` | 5.6 s | Audio of a higher priority preempted running audio, which only the next run would retry. The directors paused first. | The same run admits it again, before its route is withdrawn |
| `preemption-at-only-parent-15264` | 3.5 s | A cut link left one possible parent, which was full. Preemption required a backup, so it always failed. | With one possible parent, it inserts the subscriber without a backup |

## The rules in 0.3.0

Within these rules the planner minimizes one cost. It adds each subscriber's latency, including keyframe bursts at its ancestors; each
uplink's load; each backup's distance and reserve; each moved edge; and each path on which a keyframe's retransmission would be late. Trees therefore have short paths and 2 to 4 video children a host.
Each run rebuilds the trees that it changes and a few others, so near capacity a plan improves for several deltas after a change.

Subscriptions are admitted audio first, then by priority, then small trees first. If that does not serve all of them, the host that
receives the fewest tracks goes first instead. Then come the larger slot, the older subscription and, in overload, the publisher that is served least. For each, the planner tries:

1. A new leaf, below relays if necessary.
2. Moving edges of other streams away from a possible parent, or rebuilding the tree.
3. The same with a lower rendition, then a better one. Near capacity, subscriptions start at their lowest rendition and are upgraded with what remains.
4. Downgrading subscriptions of at most the same priority, or shedding those of lower priority.
5. A chain of moves that makes room after several retirements.
6. If a host's failure or return stopped the subscription, an edge without a backup.
