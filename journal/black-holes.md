# Links that drop media and pass heartbeats

## Problem

Under `drop_media`, or a path MTU below 1,280 bytes, a link stayed reachable. Children repaired around it, but:

- A plan's reserves assume that copies to a failed host end. They did not, so backups on full uplinks declined.
- The planner saw only a loss rate that rose over seconds, and kept such a relay node as a publisher's first child for 5 s or more.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| The planner drops links above a loss rate | One such rate was still 60% almost 7 s after the fault, and it needs a director |
| Only the sender suspects the link | A host that reports most links lost, while all peers reach it, is neither declared down nor replanned |
| Pad every packet, so that the link goes silent | Heartbeats of 1,280 bytes take 170 kbps a link |
| Both ends suspect the link, and one packet every 500 ms is padded | A host whose uplink drops all large packets goes down, and loses its audio and its subscriptions |

The fault thereby becomes a one-way cut, which repair, liveness and the planner already handle. Feedback counts only bytes, so a full packet
is known to have arrived when fewer bytes were lost than the full packets had.

In about 1,975 seeds with one such fault on slow uplinks, missed frames fell from 7,882 to 3,765, and freezes over 2 s from 11 to 1.
[slow-uplink-repair.md](slow-uplink-repair.md#method) has the method. A link that carries only small packets, as with audio alone, is tested only
after another link of its sender has failed.

## Late detection

The promise check once found a host still up after 2.2 s. In a loop of that step, one link was not detected at all in 4 s. The detector
ignored each report with 15 ms of delay, which a busy proxy adds, and one such report ended the probing of an idle link for good.
It also relied on media, which repair moves off the link, and on feedback every 100 ms.

It now sends its own probes from the first loss, and a delay excuses a loss only if small packets are lost too. The simulated runs have 8 hosts,
`drop_media` on the busiest relay and seeds 1 to 100; they end at the plan without that host. The real runs loop the check's steps on two clusters,
of 6 and 8 hosts, that share four cores; they end at the last status that lacks the failure, which is read about every 110 ms.

| Median and maximum, ms | 0.1.2 | 0.1.3 |
|---|---|---|
| Simulated host, 2 ms of jitter | 823; 1,333 | 625; 731 |
| Simulated host, 12 ms of jitter | 916; undetected in 4 s, and 9 seeds over 1,500 | 709; 1,051 |
| Real host, 48 and 36 faults | 814; 1,414 | 563; 672 |
| Real link, 32 and 24 faults | 1,155; undetected in 4 s | 757; 914 |

About 300 ms of the link's gain is the director's, which hides the outage of an isolated link for 200 ms instead of 500 ms.
The machine's other load varied between the real runs, and was lowest in the last.

| Intermediate version | Result |
|---|---|
| Own probes, but delayed reports are ignored | One link of 32 took 2.3 s |
| A delayed link is probed only after three reports | Of 204 faults, three took 1.6, 2.0 and 2.8 s. The first was not traced. The second link carried no large packet for 1.3 s, which still delays detection. In the third, the proxy was up to 100 ms late |
| The first probe follows a loss at once | `lossy` with 20 hosts missed 48 frames on 12 seeds, and 9 with a delay of 40 ms |
| Full weight while small packets are lost too | False detections at 50% random loss |
| The estimator counts the lost probes | On a delayed path the estimate fell to its minimum, which slowed the probes |
