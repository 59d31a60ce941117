# Planner: renditions by slot

## Problem

Every subscription got the source. `real-show` delivered 37% of its video on time, and eight 3 Mbps cameras shed half of theirs. With
declared renditions, the order of the changes decided the quality: a featured track of priority 10 stayed at its lowest rendition on 30
to 39 of 39 broadcasts. Ties in shedding followed the track IDs, which follow the names in a show file.

## The target

The target is the lowest rendition whose *area* covers the slot's area divided by its crop. The planner does not know a source's aspect
ratio, and the area is sufficient for every ratio. It overpays when a slot and its source differ in shape. A tolerance of 1% keeps a
slot of 0.667 at 720p.

| Option | Result |
|---|---|
| The source's own bytes for the 1280x720 slot, which saves the publisher its largest encoding | Rejected. Seeds 101 and 102 of `real-show`: video p99 241 and 213 ms instead of 113 and 111, first picture p99 370 and 305 ms instead of 265 and 250, and a decodable freeze of 633 ms in one. The source's keyframes are 20 times a delta frame |
| Counting `crop` edits | Not built. A crop of a quarter moves every viewer up one rendition, and the largest slots to the source, which the row above shows to be harmful. Edits last about a second in the scenarios. A lasting zoom belongs in the slot's `crop`, or needs `quality = "source"` |
| A smaller target for standby subscriptions | Not built. Their future slot is unknown, and the source serves any. Without a slot they are the first to lose quality |

Opaque frames have no default renditions, and a publisher reports nothing before its first frame. Assuming the defaults for every silent
track would downgrade opaque tracks onto streams that never flow, and assuming none would make each dry run an overload. So they are
assumed where a slot draws the track, or where the plan already uses one.

## Changing the rendition

The first design forbade renditions above the target when the plan is loaded, like a slow downlink. Reading the admission code showed
that this stages, and so interrupts, whatever does not fit beside the retiring routes, and sheds a host whose only link leads to a
member of a better tree. Instead each subscriber moves in one transaction that inserts it into the new tree and removes it from the old
one. Reductions precede admission, and upgrades follow it. A reduction that never fits interrupts only if another subscription lacks capacity.

Upgrades used to wait while their track had any transition, because an encoder may take seconds for a keyframe. In a take that is every
track. The media stage answers with its next picture, so only tracks with declared renditions still wait.

I expected 40 hosts at 0.57 of their uplinks not to fit their old and new routes together. They do: `planner_figures real-show`
leaves 3 of 400 subscriptions below their target after the first delta (at most 12), and interrupts none.

## Order in overload

An upgrade that does not fit moves edges away from a possible supplier and downgrades lower quality ranks there. It then waits for the
retirement, and lower ranks may not take that capacity back. Two cases, both with 40 hosts: *featured* raises one track to priority 10
on 14.5 Mbps uplinks; *scattered* is `real-show` on 7 Mbps, where a plan from nothing gives 25.7 of the 40 large slots their target.

| Step, cumulative | Scattered: large slots at target after a take | Featured: viewers left downgraded |
|---|---|---|
| Downgrade at the suppliers, without memory | 5 to 7; most runs oscillate forever | |
| An upgrade that failed prepares again only after a manifest change; moves of edges | 13 to 23; 1 of 12 runs moves edges forever | |
| Each round must downgrade something | 4 to 12 | |
| Instead, at most 6 rounds for each upgrade, counted in the plan | 10 to 20 | 10 to 38 of 39 |
| Upgrades into a tree that is still growing keep waiting; orphans may use the margin | 15.5 | 0, but 38 in 1 of 4 seeds |
| A victim takes the nodes that lose their backup with it | 15.5 | 0 in 10 seeds, after 10 to 20 deltas |
| Lower ranks wait entirely (reverted) | 16.7, with 30 deltas instead of 21 | 0 |
| The lowest rank prepares nothing | 17.6 | 0 in 4 seeds |

The last step was needed for another reason. Without it, `overload-renditions`, which has one rank, searched again after every change:
21 ms a run instead of 3.5, and 75 staged subscriptions after a take instead of 38. It did carry 82% of the uplinks instead of 77%.

The scattered case stays short of a fresh plan. My guess, untested, is that the capacity which a full publisher needs lies at hosts that
are not its suppliers.

Admission balances publishers only in overload. Below it, small trees go first, so that all fit.

## Cost model

Video p99 of `real-show` on seeds 101 and 102 is 113 and 111 ms. No constant moved it enough to change every other plan for it:

| Change | Video p99, ms |
|---|---|
| Bursts of renditions weighted 0.4, 1.6, 2.5 | 118 and 117; 111 and 111; 116 and 114 |
| A third of the price of load | 113 and 111 |
| Twice the weight of the tail, and more rebuilds | 112 and 104 |
| A limit of 18 Mbps instead of the default 14.5 | 106 and 98 |

So the rest is the uplink estimate's. In `real-show-wifi` with limits set by hand, seed 101 has a full quality share of 84%: three
publishers have 5 Mbps, and three renditions of two tracks need 6.6 Mbps for their first copies alone.

## The rules in 0.3.0

Only renditions that the publisher reports are used; a better one replaces a missing target. Before its first frame, a track is assumed
to have its declared renditions, or the default ones if a slot draws it.

Each upgrade gets a few rounds of downgrades after a change, so in deep overload the order can stay imperfect.
