# Repair on links with jitter

## Problem

One packet that is 30 ms late marks a link as congested for 5 s. That stops speculative copies, repetitions and parity, limits backfill, and keeps the receiver from
requesting holes. On Wi-Fi with 15 ms of jitter, a link is always in that state. In a trace of `real-show-wifi`, the slowest frames spent 200 to 250 ms in retransmissions.

## Options

Mean missed frames. They differ by a factor of two without any cause in the first column, and by a third in the others. Each column has its own 3 to 6 seeds.

| Variant | 24 hosts of `real-show-wifi` | One of 10 hosts has 50 ms of jitter | 16 hosts have 30 ms | 16 uplinks stall 10% |
|---|---|---|---|---|
| Unchanged | 74 | 39 | 1,091 | 576 |
| **A supplier answers holes on such a link** | 70 | 28 | 944 | 550 |
| That, and the receiver requests them behind a queue | 70 | 10 | 1,272 | 722 |
| That, and it requests 8 frames after 80 ms of silence | | 13 | 1,611 | 1,032 |
| The threshold rises with the link's jitter | 59 | | | |
| A link with loss and no other sign of a bottleneck is not congested | 94 | | | |
| The mark lasts 200 ms | 82 | | | |
| Video is sent twice where two retransmissions would be late | 80 | | | |
| The planner prices loss from 0.5%, and a second retransmission | 81 | | | |

I expected redundancy to help Wi-Fi. The four variants that allow it raised the wire bytes for each payload byte from 1.39 to 1.44 or more, and saved no frame.
No single impairment is the cause: without loss, stalls or jitter, 29, 35 and 57 frames were missed, and with set limits and no broadcast 20.

Only the second row stays, and only for video. The table was measured with audio too, but audio holes precede planned video, and prolonged the loss of audio on a slow downlink.

A child of the publisher has no backup, and learns of no frame while its one path is blocked. Asking a sibling after 80 ms of silence took the second column from 28 to 15.
It changed nothing in the last two, for 2% more wire bytes, and shed subscriptions in a dip of an uplink. It is not built in.

## The limit

`real-show-wifi` still freezes for 1.0 to 2.0 s on seeds 9101 to 9105, against 0.9 to 2.2 s before; that build lacked the repair of holes. In seed 9105, a publisher's estimate
fell from 5.3 to 1.0 Mbps for 1.3 s without a fault. In seed 9102, the longest freezes join 4 to 7 missed frames that are under 500 ms apart.

The last three columns, `burst-loss`, `lossy` and 3 Mbps between continents have no stage, and their encoders ignore requests. One missed frame there costs up to
the keyframe interval of 2 s, so only a run without any is shorter.

Jitter is exponential, and a path keeps its order. With a mean of 50 ms, one datagram in 900 is over 340 ms late, and holds back all later ones. That happens every few seconds on each
path of that host. Between continents, the traced misses needed no failure: a frame waited 90 to 160 ms at its publisher, and then lacked the time for a retransmission or a second long hop.
