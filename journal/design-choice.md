# Why planned trees with local repair

## Problem

Forty hosts each need about 16 Mbps of the others' tracks and have 25 Mbps to send with. A popular
track has 39 subscribers, so hosts must relay. Two thirds of all uplink is in use before anything
fails, which leaves little room for an unplanned repair.

## What existing systems did

Before any code was written, three systems carried 40 hosts with 10 video and 10 audio subscriptions
each. They ran on loopback, without caps, delays or keyframes, one run each. The busiest sender was
then stopped with SIGSTOP.

| System, tuned | Bytes sent per payload byte | Busiest upload | Longest gap |
|---|---|---|---|
| iroh-gossip 0.101 | 1.20 | 36 Mbps; 5 hosts over 25 | 0.12 s |
| libp2p gossipsub 0.50 | 2.61 | 47 Mbps; all hosts over 25 | 0.15 s |
| moq-relay 0.17 | 1.28 | 671 Mbps at the relay | 2.25 s |

Gossip repairs quickly, but each tree grows without knowing what the others cost, so some uplink
always overflows. A central relay spares the homes, but its failure interrupts every subscription.
With default timeouts, one stopped peer halted the whole iroh-gossip session after 6 s. That result
gave two rules: no queue is shared between peers in a way that one can block, and a fault is observed
for 20 s.

## Options, on a packet-level model

The model had keyframes and caps, but no loss, jitter or CPU time. Figures are medians of 9 seeds.

| Question | Option | Result |
|---|---|---|
| Where do orphans go? | To the grandparent | Peak load 97-125% of an uplink |
| | **To a backup planned per failed host** | 81% |
| How is a failure hidden? | Send everything twice | Needs 134% of the uplinks |
| | One parity stripe per four, audio twice | 90%, and some hosts overloaded |
| | **Warm backup with backfill** | 68%, no frame over 400 ms |
| What is the unit of a tree? | Four stripes a track | Video p99 133 ms |
| | **The whole track** | 130 ms |
| What does an edge cost? | Propagation delay | Video p99 163 ms |
| | **Propagation plus the keyframe burst** | 130 ms |

Two first guesses were wrong. Striping is throughput-optimal in theory, but 80 video tracks already
spread the load. Redundancy looked necessary for a lossless failover, but detection plus one round
trip fits inside the deadline.

## Choices made by reasoning

- **Routes travel with the media.** Installing a route on all relays before switching lets one
  lagging relay block a change. Putting the tree in every packet costs up to 120 bytes on a 160-byte
  audio frame.
- **The publisher alone decides an edit.** Subscribers at different depths would disagree about one
  frame. Two-phase commit with the director never leaves a verdict open, but stops the track whenever
  the director is slow.
- **A suspicion moves only the reporter's edges.** A host that hears nobody suspects everybody, and
  must not trigger everybody's contingency.
- **Noise over UDP, not QUIC datagrams.** QUIC keeps a queue per connection below the scheduler, and
  default quinn cost 42-114 µs per forwarded packet against 35-73 µs for UDP with feedback.
- **The compositor is a browser page.** Hosts already run OBS, and codecs stay out of the daemon.
