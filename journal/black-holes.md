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
[slow-uplink-repair.md](slow-uplink-repair.md#method) has the method. A link that carries no full packet, as with audio alone, is tested only
after another link of its sender has failed.
