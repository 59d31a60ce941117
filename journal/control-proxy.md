# Control messages through peers

## Problem

In 0.1.3 a host learned committed state only from its own replica. A host whose director link had failed, and whose peers were
all connected, kept sending to an unsubscribed and a removed host, left a `blank` pending, and forwarded an ended incarnation
to healthy hosts. With a director link that was 3.5 s slow, a new subscription of its track took 4,266 ms.

0.1.3 had one countermeasure, for one of these cases: peers announced a new subscription, and the publisher changed replica after
200 ms plus two round trips. That fixed a failed follower (a freeze on 38 of 40 seeds before, none after), but it needed a rule for
congested access links and a limit of one change in 2 s, and it could not help when the host's own path was the fault.

## Options

| Option | Result |
|---|---|
| Ping every 200 ms, or keep a second connection | Not built. Five times the pings or twice the fan-out for 4,000 hosts, and no help when every director link of a host fails. |
| Directors sign each update, and hosts flood them | Not built. Routes, edits and addresses are for one host, so each host would receive and store all 40 sealed streams to pass one on. Replies, pings and snapshots need a second mechanism, and a new signing key needs storage and rotation. |
| A TCP tunnel through a peer, with the usual TLS inside | Not built. It lives in the driver, so the simulator cannot test it, and costs three round trips before the first update. |
| The control connection itself, sealed and carried in peer messages | Chosen. It costs nothing while unused, and the gateway and the host run their existing code on it. |

Sealing with a key of one host authenticates as well as a signature would, because no third party has to verify. The key derives
from the hash of the host's key proof, which the directors already store. Replicas and connections repeat chunk numbers and the
cores have no random source, so the cipher is AES-GCM-SIV.

Replay is excluded by the connection's name, to which both ends contribute. A freshness window on the session
clock would refuse a host whose clock has stepped, and allow a replay on another replica within the window.

## Details

- A false trigger only opens a second path, so the impairment rule and the reconnection limit are gone. A constant 100 ms replaces
  the timeout that depended on the round trip, which is useless when that round trip is the fault.
- Two paths deliver reports out of order. A measurement therefore has a sequence number, and an answer to an edit query repeats
  the query's revision, where the connection used to remember it.
- The replica keeps 8 chunks in flight and retransmits nothing: links do. Full chunks queue with the video, because 39 snapshots
  through one proxy would otherwise displace its media.
- A join still needs a direct connection. Links are keyed to an incarnation, so the commit of a join closes the link on which its reply would travel.
- Subscribers fence an ended incarnation themselves. With only the proxy, a relay that returns from a partition forwards it for
  the half second that it needs to catch up.

## Results

| Case | 0.1.3 | Now |
|---|---|---|
| New subscription, director link 3.5 s slow (simulator, seed 1) | 4,266 ms, 97 frames missed | 96 ms, none |
| Unsubscribe, removal and `blank` while the publisher has no director link (processes) | Both keep receiving; `pending` | No frame after 1 s; `accepted` |
| A relay returns from a partition without its director link (processes) | Healthy hosts deliver unblanked video | No frame |

## The rules in 0.3.0

A host opens such a connection when its direct one is down or slow, or when a peer has an urgent update that it lacks, and ends it once the direct one is timely again.
The messages are the same on both connections, and the host applies whichever copy arrives first. Through a peer they are
[sealed](../docs/security.md#encryption) between the host and the replica.
