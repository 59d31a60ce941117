# Any host as a relay

## Problem

With end-to-end encryption, a host can forward a track that it cannot read. Until then `uneven-uplinks` shed 193 to 231 of 800 subscriptions beside two
idle 900 Mbps hosts, and no plan could route around a cut between two networks.

## Which performers may relay

A relay costs its tree one copy, so in an even overload it would only displace subscriptions. A performer therefore qualifies if its budget exceeds
its own subscriptions by three copies, or if it has the link to the publisher that the subscriber lacks. A placement tries the three with the most
headroom, through the existing search for relay nodes.

A subscriber of the track never relays another rendition of it. Preemption, upgrades and reservations all assume that a host is in one tree of a track.
**A wrong guess:** that a cut would always leave some non-subscriber. Nearly everyone subscribes to the most popular track, in other renditions, and one
subscription stayed shed. Such a subscriber now moves to a rendition that reaches it.

## Hubs

| Step | `uneven-uplinks`, shed on seeds 1 and 2 |
|---|---|
| Subscribers only | 231, 193 |
| Relays that join once a tree is full | 81, 143 |
| Trees built below the hubs from the start, and no backup below a hub that nothing could replace | 0, 0 |

The greedy order filled the slow uplinks with relay work before any tree was full, and their own tracks then had no first copy. Restricting only
parents to hubs was not enough: backups on slow hosts took the same room, and one track in a 16-host session lost all its subscribers.

After one of two hubs fails, the other uplinks cannot hold reserves for the second. The rule that a new subscription needs a backup would then shed
demand that fits twice over. Those subscriptions are served and reported as `unprotected`.

### A publisher without a reserve

In seed 301, one subscription was shed for 9.5 s with both hubs up. Its 8 Mbps publisher relayed two copies of another track, from the plans made while the hosts joined. The
search could not move them: that track's publisher was full too, partly of reserves. The other subscriber could have relayed, but nobody could be its backup.
In a session with hubs, the last step of admission now serves such a subscription as `unprotected`.

| Option; 240 planner histories of 2 hubs and 14 uplinks of 5 to 8 Mbps, half with hubs that join late | Histories that end with shedding | Shed subscriptions |
|---|---|---|
| Before | 57 | 1,586 |
| Without a backup as a last phase, once nothing is staged | 52 | 1,029 |
| Without a backup during admission (chosen) | 43 | 788 |

Seed 301 now sheds nothing and misses 251 frames instead of 520. Seeds 302 to 309 passed before, and miss exactly as many frames as they did.
All of seeds 301 to 320 meet the gates. Their pictures still freeze for 1.2 to 3.3 s, because the sources have no stage that answers a keyframe request.
The cause remains: relay work stays on slow hosts once it is there. Of the 43 histories, 35 have uplinks of 6 Mbps, and 6 had shed nothing before. They were not traced.

## The pool

A relay node of the pool is tried last. It adds capacity only above a demand of 0.75 of the other budgets, or for a subscription that would otherwise
be degraded. Below that, each run removes it from the trees that stay protected without it.

## The rules in 0.3.0

A performer relays without subscribing if it provides a missing link, or can send three copies more than it receives. A hub has at least four times the mean demand.

## The populations

Means of 30 seeds before and after this change, without bridges. The slower heartbeats of idle links lie between the same two results, but apply only from 128 peers on.

| Population | Missed frames | Wire bytes per payload byte |
|---|---|---|
| `one-fast-uplink` | 5,139 to **0**, and 27 shed subscriptions to none | 1.18 to 1.27 |
| `lossy-paths` | 0.5 to 2.1 | 1.23 to **1.28** |
| `weak-publishers` | 1.6 to 2.7 | 1.14 to 1.18 |
| `limit-too-high` | 55 to **106** | 1.20 to 1.22 |

The other 15 moved by at most 3 missed frames and 3% of the bytes. The three that are worse were not traced. A relay costs its tree one more copy, and a host whose limit
is too high looks like one with spare uplink. The stored result now includes these costs. It precedes the last two rules in [one-estimator.md](one-estimator.md).
