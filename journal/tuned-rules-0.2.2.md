# The tuned rules of release 0.2.2, with their thresholds

The manual described each rule of loss recovery, estimation, repair and planning with its constants. Every tuning change outdated it,
and a reader could not find the principle among them. The manual now states the principles. This is its earlier text, as a record of
what those mechanisms had grown into.

## Loss recovery

A gap in packet numbers causes a NACK at once, or after the largest recent reordering delay (at most 40 ms). The NACK is repeated
until it is acknowledged or 10 s old: every 6 ms for 60 ms if the link has at most two open gaps, then after 12 ms, backing off to
192 ms. The sender queues the lost packet's messages once; they get new packet numbers and count as 200 ms older,
or go last if they are media on a link with 15% loss or more. Three heartbeats
follow the last message to reveal tail loss. On a round trip of 50 ms or more, the first 10 fast heartbeats are 4 ms apart.

A loss burst hides its own gap until it ends. A receiver that was promised fast heartbeats therefore sends a *silence report*, an
ordinary feedback frame, after 32 ms without a packet and every 10 ms up to 105 ms. After a full datagram the first report is due in 14 ms,
as long as 8 packets arrive for each report. The sender answers with *speculative copies*, each of which ends its datagram. A message's
first copy replaces its retransmission, and further copies are never retransmitted:

| Trigger | Copies |
|---|---|
| Feedback shows that a packet has taken 12 ms longer than the last one received | The messages of all packets that are due, once each and 8 a report; the oldest two at every report |
| A NACK arrives 16 ms or more after its messages were last sent, and the round trip is at least 50 ms | Its media messages, at most 3 times |

Speculative copies are limited to 1/32 of a link's original bytes, with bursts of 32 KiB or 30 ms of the uplink, whichever is less, and stop for 5 s after the link has queued for
30 ms or more. So do silence reports.

Media retransmissions on a link are limited to a third of its original bytes, with bursts of 160 KiB. NACKs from a suspected peer are
ignored. A message is dropped when half the minimum round trip would take it past its deadline.

## Failure detection

| Link | Longest interval between datagrams | Peer suspects the sender after |
|---|---|---|
| Fast heartbeats (the sender supplies the peer, or the peer is a distant backup) | 24 ms | the largest recent gap plus 24 ms, within 65-160 ms; without congestion, a gap with loss adds at most 4 ms |
| Other | 250 ms | 700 ms; it requests feedback from 320 ms |
| Probed | | one round trip plus 60 ms without feedback |

The first and the last timeout grow by three times the mean inbound queueing delay above 10 ms that has lasted for seconds or follows a gap of 76 ms, by at most 160 ms, so jitter causes few suspicions.
Preamble bit 2 makes its receiver probe, so both ends detect a one-way cut. A silent peer is asked for feedback every 60 ms. When a
local timer fires more than 18 ms late, the stall is excluded from all timeouts.

A path that passes small datagrams and drops all full-size ones is a *black hole*. After a report in which every full packet was lost, the
sender requests feedback for each packet, and pads one whenever 40 ms pass without a full one. Any full packet that arrives ends that.

| Consecutive reports without a delivered full packet | Effect |
|---|---|
| Three over 80 ms, and no delivery on another link | All links are probed. Their loss does not lower the uplink estimate |
| Five, and ten packets lost over 300 ms on this link, or on all links together | Both ends suspect each other. One packet is padded every 500 ms, until one arrives. All links together use at most 1/16 of the uplink limit for that |

A lost packet counts half if the link has 15 ms of queueing delay, or lost a small packet in the last 300 ms. With both, it does not count.
A link that loses packets of over 548 bytes, and has delivered no full one for 1 s, gets one probe.

## Clock offset

Each host tracks the minimum of arrival time minus send time in each direction, from preambles and feedback. Their sum is the
minimum round trip and half their difference is the offset. The error is half the asymmetry of the path. A minimum rises by at most
1 ms a second, which follows clock drift up to 1,000 ppm. A rise of 10 ms during which no packet reaches the minimum is
delay in that direction, and does not move the offset. A slower growth of the round trip is divided between the directions every 5 ms.
What a drift of 100 ppm could hide counts as inbound, so that frames look too old rather than too young. For its first 10 s, a connection with a restarted peer counts any increase over the
previous connection's round trip as inbound delay.

## Pacing and the uplink estimate

One token bucket covers every IP byte, handshakes included. It holds 4 ms, and up to 30 ms when the host wakes late, so a busy
machine or a coarse timer costs no capacity. A sliding window keeps every second within the limit.
Each class queues at most one second of the limit, or 1 MiB if that is more.
When new video has had to wait at least 210 ms for 300 ms, the queued video is sent after newer frames, or expires.

A receiver sends feedback every 25 ms while packets arrive over 15 ms late. If the delay reaches 30 ms on the links to three peers (all,
in a smaller session), no peer reports less than 15 ms, and fewer bytes leave the queue than enter it, the estimate becomes 90% of the
measured output rate. The host then paces 20% lower until the queue is empty. While the estimate is below the limit, the host sends at
1.5 times the estimate for 80 ms (up to 200 ms near the limit), with padding if necessary, and raises the estimate to 95% of what passed,
or to 90% after a second decrease below the limit.
The first such probe follows the empty queue, and later ones come every 0.5-2 s. A probe that meets no queue is followed at once by one
at twice the estimate. Delay that a link has had throughout the last seconds does not count against a probe.

A host with fewer than three peers first subtracts a link's jitter, up to 120 ms, from its delay. Jitter is delay that often reverses its
direction, and that the host's own packets would not cause at any one capacity. A decrease is reverted if jitter that is measured within
3 s explains it. After a decrease with known jitter, probes come at least each second, last longer by the jitter, and count all delay above the
lowest recent ones. They raise the estimate to 90% of what passed. One at the limit restores it if 89% passes. The first two slower ones that pass under 97% of the estimate each lower it by a tenth, and the next increase is to 84%.
Every host adds a link's typical jitter, up to 60 ms, to the one-way delay that it reports to the planner.

If an increase is followed by an overload of up to 15%, as beside cross traffic, a probe that meets a queue raises nothing for 30 s.
If two large increases each end within 10 s at the previous capacity, as behind a token bucket, probes last 1 s until the next large increase.
Each further failure doubles that, up to 8 s. An overload ends such a probe without a decrease, and the next follows after 2 s.

A gap between reported arrivals is a *pause* of the path if it is 2.5 times their median, within 30-80 ms, and the delay rises by half of that.
The rate is then measured only since the last pause, unless a backlog of 100 ms lasts for 1 s or six times the longest gap. If the queue
of a decrease or a probe empties without loss at 1.5 times the estimate, the estimate rises at once.

A decrease is unconfirmed until it has lasted 800 ms without a large increase. Meanwhile the host sheds locally to 75% of the estimate, and
the director moves load off it only if that interrupts no subscription. The estimate stays above a quarter of the limit or 500 kbps,
whichever is less, and above 100 kbps.

When a host sheds a relayed copy, its queued fragments and their retransmissions are sent after all other video.

A timer that is 18 ms late marks a local stall. A delay that such stalls mostly cover is ignored by a sender, and a receiver reports no
arrival time for it. No rate is measured across a stall in which the queue could drain. A host that loses sending time to stalls keeps twice
that share of its uplink free of video leases. Children in that share are told to use their backups, and their copies are sent last.

A queue of 15 to 30 ms lowers the estimate if it loses 5% of the packets. A policer or a shorter queue adds no delay. If most active links lose packets throughout 600 ms, over 15% in total, the estimate
becomes 90% of the delivered rate. If that does not reduce the loss, the decrease is reverted and loss is ignored for 30 s.

A peer within 10 ms that has the same NAT address, IPv6 subnet or machine is on the LAN, as is one on the same IPv4 subnet while two peers are beyond it. While another peer is reachable, it takes no part in
the uplink or the downlink estimate.

## The downlink estimate

A host *probes* its downlink by requesting 120 or 250 ms of padding from 3 to 8 random peers. They send it after all messages, within
their uplink limit. A request is not repeated, and replaces the previous one. In these cases, the receive rate becomes the estimate:

| Symptom, in samples of 50 ms | Confirmation |
|---|---|
| For 640 ms, every packet on at least two links waits 30 ms, and finally over 150 ms | The delay grows, or the rate is constant within 5% and mostly video |
| For 640 ms, every packet on at least two links waits 5 ms, and half of the packets are lost | The rate is constant within 5% |
| Within 5 s of an increase, half of the packets of eight samples are lost, on at least two links | The rate is constant within 5%, and within 3% of the last decrease |
| Loss in four samples: 1% with a delay of 30 ms, or 10% on the links with most traffic | A probe that adds 150% displaces other traffic instead of raising the rate. Below 30 ms of delay, two probes must agree within 10% |
| In three samples, the mean delay is 4 ms above 1.5 times its usual value, with a *shared queue* and under 10% loss | A probe of 250 ms raises the traffic to the declared rate of the subscriptions, by a factor of at most 2.5. For four samples, the queue grows to 30 ms or drops 10%, the links' delays agree, and the rate stays under 85% of the declared rate |

In a session of more than two hosts, a link that has carried every packet for 1 s counts as two in the first four rows.
After an *uplink queue* frame on it, overloads count only once they have recurred for 2 s, and a new estimate is withdrawn.
A queue is shared once the sender has changed eight times among consecutive packets that each waited 5 ms, and of which none
overtook another by more than 15 ms. Probes for a delay are at least 500 ms apart.
Probes for loss that find no bottleneck back off from 250 ms to 16 s. With the estimate, the host reports a *reserve* that the
planner leaves free:

| Reserve | When |
|---|---|
| 25% | Until the overload has ended |
| 50% instead | While a queue of over 250 ms drains |
| 10% more, up to 40% | For each later overload at the same capacity; one step ends every 30 s |

From 1 s after a decrease, the host probes every 1.5 s with a total of 1.25 times the estimate. After a probe that meets no queue or loss,
the factor is 1.5 if the estimate was exceeded, and otherwise rises by 0.1 up to 1.5. Two consecutive probes that pass 10% more than the estimate raise it. The estimate is withdrawn once it is
1.5 times the host's subscriptions, or after six consecutive probes that neither exceeded it nor met a bottleneck. The time before the
first probe doubles, up to 64 s, each time an increase brings the overload back.

Feedback for a packet that waited in a shared queue or during a stall has 65,535 as its ticks since arrival. The sender then takes no delay
sample, and sends no speculative copies or parity on that link.

## Repair

| The child observes | It asks its backup for |
|---|---|
| The parent is silent, or does not acknowledge | A lease on the stream, and the fragments that it lacks |
| The parent is 24 ms from being suspected, and the round trip to the backup is 40 ms or more | The next two frames |
| The parent declines, because it sheds or leaves, or has no supplier and the child no other backup | A lease, and the fragments that it lacks |
| The backup advertises frames that the live parent does not deliver | The same, once the oldest is close to its deadline |
| The publisher advertises to it because it reaches none of the hosts that it supplies or protects | Nothing. It takes a lease from the publisher, and advertises to the publisher's children, which take theirs from it. |
| One frame is close to its deadline and makes no progress | That frame only. A child without a backup asks the nearest host of the route. |

A backup that itself finds the parent silent starts sending before it is asked. It probes the parent
when a new route arrives, because the route may have been planned just before a failure. A parent sends fast heartbeats to a
*distant backup*, for which its one-way delays to child and backup sum to over 105 ms.

A link whose packets queue for 30 ms or more carries no second copies. While the parent still delivers,
a child also requests no late frame over such a link.

A supplier admits leases within its own uplink. Planned children come first, then planned backups of a
failure that the supplier also sees, then other planned backups, nearest to the publisher first, then
the rest. Audio precedes video, but an unplanned lease displaces no planned copy.
If the backup declines or fails, the child tries
the earlier hosts of the route, the publisher, then later hosts outside its own subtree. The child
releases the lease once its parent delivers again, and waits twice as long after each repeat.

A host whose lease has delivered nothing for 400 ms also probes the other members, the publisher first, and takes one that has newer frames.
A request from a host's own starved parent counts as a decline, if the host reaches the publisher.

A supplier sends its newest segment to an orphan whose request names an earlier route.
A lease continues on a new route in which its holder has the same parent. On an uplink with room for fewer than seven copies of the stream,
a backfill fills the queue to at most 120 ms, and omits the oldest frames beyond that.

An orphan is *starved* once its parent has sent nothing for 300 ms after a repair was due. Its request then precedes those of other
planned backups, and it keeps asking its backup while it tries other hosts. A publisher that has no room for a starved orphan gives it
the copy of its parent, for 1.2 s in every 2 s.

A supplier that still has no room for a starved host *offloads*: it asks the receivers of up to eight of its copies to find another supplier.
It stops a copy only once the new supplier delivers, advertises its frames meanwhile, and resumes it when it has room again or that supplier fails. A host accepts an offload
only with spare capacity, and if its queue has stayed under 100 ms for 250 ms. The starved host asks each host that declined again after 150 ms.

The director marks a host down when most of its neighbors cannot reach it, and replans, which restores
protection. The host keeps its own tracks and subscriptions on dormant routes, which suppliers admit last.

## Planner rules

| Subject | Rule |
|---|---|
| Capacity | For every host and every single failed host, the normal load, minus the copies that the failure frees, plus the repairs fits the host's budget: 95.5% of its uplink (less under 2.9 Mbps), or 92% of its estimate while that is below the configured limit. Load is removed only above 96% of the estimate. |
| Downlinks | The subscriptions of a host that reports a slow downlink fit 90% of it, and leave at least 12 kbps for each audio track, 30 kbps for each video track and 2 kbps for each link. Video also leaves the reported reserve free, and audio half of it. They are downgraded and then shed in order of priority, audio last. |
| Backups | A new subscription needs a feasible backup, unless its parent is the publisher, every path to it leads through one relay node (a full, congested one is no path), or no link for a backup exists. Parent and backup both precede the child in the route, so no combination of repairs forms a cycle. |
| Weak publishers | Only these count freed copies. A publisher is weak if its budget is less than the lowest rendition of each subscribed track, a second copy of its audio and a second copy of one video track. In each video stream, a failed child frees its copy for one of its own orphans: after 400 ms of silence or, if it still heartbeats, while that orphan's repair is overdue. This repair freezes the picture for about 750 ms, and repeatedly if the child heartbeats. The reported reserve includes such copies. |
| Delay | A new path, also a repaired one, takes at most 320 ms of propagation, counting 4 ms a hop, or up to 60 ms at an uplink under 16 Mbps. A committed path is removed above 370 ms. |
| Links | A new edge needs a link that both ends report reachable. Loss above 1.5% adds cost. A private host links only to relay nodes, and needs two of them to be protected. A host whose links all use TLS supplies only its own tracks. |
| Broken links | The director hides outages shorter than 1 s from the planner and the status, or 200 ms if both ends have lost only each other. Only the edges on or below a broken link move. A subscriber whose backup still supplies it moves only to a protected alternative, and that copy counts against the backup's budget. If a video copy does not fit there, its subscriber takes any parent or is shed. A host whose remaining links lead neither to most hosts nor to a relay node keeps its edges until it is declared down. |
| Renditions | Only renditions that an encoder sends, or that the publisher's media stage can produce, are used. While a track has none, those that were sent before are used, or else all. |
| Suspect hosts | A subscription that a down host or a broken link stops keeps a *dormant* node, with its old parent and backup if those are up. A new or staged one gets such a node too, unless it is video for a slow downlink. Dormant nodes follow all planned nodes, count in no budget, and are not shown in the plan. |

## Tree shapes

Within these rules the planner minimizes one cost:

| Term | Effect |
|---|---|
| Each subscriber's latency, counted twice at 70 ms: propagation, plus a keyframe burst that grows with the square of each ancestor's number of children | Short paths, with 2 to 4 video children a host |
| Each uplink's load, and the mean queue that the keyframes of all its streams cause | Bursts and load spread over the hosts |
| For a backup: its distance, its burst after the failure, and additional reserve | Short repairs; shared reserves |
| Each moved edge and each optional route | Few changes |

Each run rebuilds the trees that it changes and up to six others, and moves single video subtrees, the greatest saving first. It keeps only
what lowers the cost. Near capacity, each retirement allows more moves, so a plan improves for a few deltas after a change.

## Transitions

A stream counts on each uplink with the greatest load of its unretired routes. A route retires once the publisher has
adopted its successor and its last frames have arrived: after 50 ms plus the longest path of the publisher's old routes, at most 400 ms. A slow
publisher therefore holds capacity but delays no change.

- A subscription that fits only after a retirement is `staged`. The plan records its parent and backup, and those of its new relay
  nodes, and holds their capacity. A retirement first resumes the subscriptions that were running, if necessary without a backup, and then serves the oldest staged one. One whose parent or backup is still full
  takes any other that has room. Only a subscriber that has just lost its backup may displace it.
- If a subscription gets no edge or is interrupted although the demand may fit, the run is repeated up to twice with
  the tracks of its publisher placed before the orphans of all others. The repetition is kept if it serves more.
- A subscription that still needs a chain of moves is also `staged`, for more than one retirement. No step of such a chain restores the route that is retiring.
- No route is issued only for latency while it has an unretired predecessor, or while a subscription is staged.
- The plan keeps the 15 oldest predecessors. If a publisher is further behind, only the hosts' own admission covers the others.
- A subscriber that loses its parent keeps running even without a backup, if necessary on capacity that its new parent had
  reserved. The backups that relied on that reserve move in the same delta, or are reported. If no parent has room, an orphan with
  children takes the edge of a leaf, which passes admission again.
- A route that loses its last subscriber is replaced by a publisher-only route, and removed after the retirement.
- When a track's bitrate rises, its subscribers pass admission again, ahead of new subscriptions of the same priority.

## Admission and overload

Subscriptions are admitted audio first, then by priority, then small trees first. If that does not serve all of them, the host that
receives the fewest tracks goes first instead. Between equal subscriptions, the older one wins, and then the track that was added first. For each subscription, the planner tries these steps in order:

1. Add a leaf, below relay nodes if necessary.
2. Move edges of other streams away from a possible parent, or rebuild the tree. For a host without a link to the publisher,
   also move them away from the relay nodes and their suppliers.
3. Do the same with a lower rendition. If demand exceeds 90% of all budgets, subscriptions start at their lowest rendition and
   are upgraded with the remaining capacity, except for room for one lowest rendition on each uplink.
4. Up to a demand of 75%, give audio the reserve of video backups, which then move.
   Otherwise downgrade subscriptions of at most the same priority, or shed those of lower priority. A downgrade takes one delta where it
   fits; otherwise, above that demand or for a higher priority, the subscription is staged for one retirement.
   Audio that is shed for a higher priority passes admission again in the same run. A host with one possible parent needs no backup, and takes the lowest rendition that has one.
5. Search for a chain of moves that makes room after several retirements, and begin it. Above that demand, and for a subscription that outranks another, this precedes step 4,
   and needs the lowest renditions to fit 95% of all budgets. For a host without a link to the publisher, the chain may rebuild another
   tree without its relay nodes. For a full publisher, it may rebuild the other trees in which that is a supplier.
6. If a host's failure or return stopped the subscription, place it like an orphan: without a backup, or on reserved capacity. This needs the
   lowest renditions to fit 95% of all budgets. While it is staged, it continues on its dormant node.

A run stops moving edges to free an uplink after a fixed amount of search through relay nodes. With nine in ten hosts private, 100 hosts reach it and 60 do not.

Above that 90%, a subscriber also takes a slower parent if its backup then needs no new reserve. Once reserves add up to
the largest budget, subscriptions that need no new reserve go first. No new subscription starts below an unprotected one, unless it has no link to the publisher. Demand counts only the subscriptions whose two hosts are up.

The demand must also fit after a relay node fails, so two equal relay nodes add the capacity of one. Above 75% of the budgets without the
largest relay node, relay nodes join only the largest trees, and those in which they provide a link.

A running subscriber changes rendition at the new rendition's next keyframe, which the publisher requests at once. It waits up to 2.5 s
for an upgrade, and 500 ms for a downgrade; after that the picture freezes until a keyframe arrives. Upgrades of running subscriptions wait
until nothing is staged.

Every run retries whatever is degraded, so service returns with capacity. The plan lists each such subscription:

| State | Meaning | Causes |
|---|---|---|
| `unprotected` | Served, but the failure of one of its ancestors has no planned repair | `backup_capacity`, `no_link` |
| `downgraded` | Served with a lower rendition; may also be `unprotected` | `uplink_capacity`, `downlink_capacity`, `rendition_not_sent` |
| `staged` | Waits for a route to retire | `route_transition` |
| `inactive` | One end is down or has not joined | `publisher_down`, `subscriber_down`; or `uplink_capacity` if it may need a new plan after that end's return |
| `shed` | Not served | `uplink_capacity`, `downlink_capacity`, `backup_capacity`, `delay_budget`, `no_link` |
