# Leaving a replica that withholds a subscription

## Problem

In `fleet-replica-loss` on 47 machines, a subscription was saved 0.5 s after a follower lost power. Its publisher was connected to
that follower, and noticed the silence after 2 s. A new subscription must deliver within 1 s, so it froze for 1 s.

With 12 simulated hosts and four changes a second, the same fault froze a subscription on 20 of 20 seeds, for 366 to 1,166 ms.
A partitioned follower, which still answers pings, did so on 18 of 20.

## Options

| Option | Result |
|---|---|
| Ping every 200 ms, with a timeout of 500 ms | Not built. It multiplies the pings of all 4,000 hosts by five, a 500 ms stall of a replica would move all its hosts, and it does not detect a partitioned follower. |
| A second connection per host | Not built. It doubles the connections and the fan-out of every update. |
| Peers forward the routes to the publisher | Not built. A publisher would take routes from a host instead of a director, which weakens P8. |
| Peers announce the manifest version, and the publisher changes replica if its own does not follow | Chosen. No freeze on 40 of 40 of the seeds above. |

On real processes, with seeds 921 to 923 and a power loss, 0.1.2 froze for 1.1 to 1.3 s and 0.1.3 missed no frame.

An announcement carries no state. A wrong one costs a reconnection, at most once in 2 s. Sixteen peers announce to each publisher
of a new subscription, so a scene change costs each host at most 16 small messages, and the directors nothing.

## Details

- The timeout is 200 ms plus two round trips. At a round trip of 100 ms, the announcement takes about 80 ms, the timeout 400,
  and TCP, TLS, the WebSocket upgrade and the `Hello` another 400. On a longer path, the subscription can still start after 1 s.
- The host waited 250 ms for the closing handshake of a replica that it had found unresponsive. It now waits only when it leaves the session.
- An announcer must use another replica. The independent review found that all hosts tried the replicas in one order, so a rolling
  restart left every host on the first. Each host now has its own random order. In a small session, all hosts can still share a replica.
- A replica can fail between the manifest and the routes. A publisher that has no routes after 50 ms pings, and any message
  proves that the replica is alive. Requiring the routes would move every host whenever planning is slow.
- A congested access link delays updates too, and a new TCP connection through it would take longer than the old one.
  The host therefore stays while most of the links from its suppliers are congested or suspected. A host that receives
  no track cannot tell, and reconnects.
- The first version remembered congestion for 5 s, reconnected once in 10 s, and discarded a deadline that either rule blocked.
  In the independent check, stalls 2.5 s before a follower's pause then delayed 4 of 4 subscriptions by 2 s. Deadlines are now postponed.
