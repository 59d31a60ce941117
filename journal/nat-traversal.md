# NAT traversal

## Problem

A host advertised only its local address and required `--uplink-limit`, so two homes could not connect
without port forwarding, and a performer had to know their uplink.

## Hole punching

The link handshake goes to every listed address from both ends, which already opens two routers once
the public addresses are known. We compared that with ICE in front of it: 40 idle hosts, each behind
its own nftables router, 5 of them port-randomizing, 3 runs each on a loaded machine.

| Option | All possible links up after the last start | CPU per host | Sent per host |
|---|---|---|---|
| Handshakes to all addresses, given with `--advertise` | 0.18 to 0.22 s | 26 to 30 ms/s | 82 to 83 kbps |
| STUN, then ICE selects one address | 0.23 to 0.24 s | 31 to 32 ms/s | 78 kbps |

We expected ICE to save CPU on unreachable pairs, since a check costs a MAC and a handshake a key
agreement. It cost 2 to 5 ms/s more; we did not profile why. It stays because both ends then agree on
one path by priority, where racing handshakes can leave them on different ones. A host with configured
addresses keeps the first option.

- ICE stops when the link works. The link's heartbeats already refresh the mappings.
- ICE credentials derive from the static keys. Signalling them would add a Raft write for each
  restart of the checks, and would stop ICE during a director outage.
- The `is` crate draws unseeded random numbers, so it runs in the driver and the simulator has no ICE.
- `is` parses only binding requests with ICE's attributes. Discovery therefore uses them too, which
  also makes each request longer than its response.

## Uplink measurement

The trains are padded binding requests, so directors need no second protocol and no state. On a
10 Mbps `tbf`, which passes 9.89 Mbps of IP packets:

| Arrival rate from | Result over UDP |
|---|---|
| The first and last packet of the train's second half | 9.95 to 11.17 Mbps, 4 measurements at low process priority |
| The median over sliding windows | 9.88 to 9.90 Mbps, 20 measurements at high priority |

The priorities differ, so the table overstates the gain. A unit test shows that the median ignores a
25 ms stall at any position.

Longer stalls still mislead it. With every process starved of CPU, a 20 Mbps uplink measured up to
24 Mbps, and up to 25.4 Mbps in a variant with three trains. Capping each train by its response rate on
the host's own clock removed the overestimates, but then measured as little as 5.9 Mbps. Also repeating
trains until the best two agree within 3% gave 15.1 to 20.2 Mbps. The product has both changes.

The reserve for the broadcast shows only on full uplinks. With six hosts that all subscribe to each
other, a 6 Mbps TCP flow kept its rate with the default limit and also with a limit of the whole
uplink. Its worst delay was 1 to 15 ms with the reserve, and 26 to 96 ms without.

## A failed relay node

`home-networks` missed its gate with 3 and 2 shed subscriptions on seeds 1 and 2. With one relay node
left, every path of a private publisher leads through it. The planner still demanded a backup, and got
one by putting subscribers below each other with the relay node as their backup. That protects nothing
and fills home uplinks. We counted scene changes that shed, with the planner alone:

| Planner | Scene changes that shed |
|---|---|
| Before | 12 of 30 |
| No backup below a relay node that is on every path | 0 of those 30; 9 of 600 |
| Also releases capacity for the edge to a relay node | 5 of 600 |

Together they lowered video p99 on those seeds from 144 and 132 ms to 110 and 94 ms, and removed seed
2's 8 missed frames. Four of the remaining five lack backup capacity in trees of 2 or 3 subscribers.

## What the namespace tests found

- A host whose UDP was blocked in mid-show stayed down in 2 of 5 runs although its tunnel worked: its
  former peers outvoted the relay node. A performer that a relay node reaches now counts as up.
- The director logged each address change, also a private host's.
- `TRACKMESH_GROUP_FILE` broke every `director` subcommand.
- In overload, preemption freed capacity on one host only, so a subscription of higher priority stayed
  shed when both its parent and its backup were full.

## Not built

Port prediction for two port-randomizing routers, UPnP, and tunnels through an HTTP proxy. Relay nodes
cover the first two cases.

## The pre-show check in 0.3.0

| Field | Measured as | Advice if |
|---|---|---|
| NAT | The addresses that the directors see for one socket | The ports differ, or UDP gets no answer |
| Uplink | See below | The broadcast does not fit, or under 7 Mbps is left for the show |
| Path MTU | The largest unfragmented packet that reaches the nearest director | Under 1,280 bytes; the exit status is then 1 |
| TCP | A full-size message to each director and back, over the connection that a host uses | Any fails; the exit status is 1 if all do |
| Round trip, jitter, loss | 200 small requests to the nearest director | Over 150 ms, 30 ms or 2% |
| Clock | Half the round trip bounds the session clock's error | The system clock is off by over 5 s |

The exit status is also 1 if no director answers.
