# Measured rates, CPU time and small publishers

## An encoder above its declared bitrate

Its excess frames used only idle uplink, so an encoder at 130% froze its subscribers for seconds while the plan listed them as served.
The publisher now takes the mean of whole groups of pictures over at least 3 s. Above 110% of the planned rate it reports that mean, rounded up to an eighth of the
declared rate, and holds it for 30 s after the last mean that needed it. Frames count as excess until a route has the new rate, so without
directors the encoder still harms no other track.

With all 80 encoders of the reference load at 130%, seed 1, the longest decodable freeze fell from 9.1 s (0.2.2) to 1.9 s and the missed frames from 898 to 440.

**No rate is planned below the declared one.** A gated voice or a still picture resumes within one frame, and a new plan takes 100 ms or more. In `gallery`, all
39 voices may resume together, as in laughter. What silence leaves is available to best-effort traffic.

## CPU time

A relay at its limit delivered 8% of 4.6 Gbps and shed nothing. The driver now measures the share of the time in which it does not wait. After two windows of 250 ms
above 95%, the host reports 85% of what it sent as its uplink, and the planner sheds as for any slow uplink. Spare time raises that capacity, and a share below 20% ends it.

| Option | Why not |
|---|---|
| Always extrapolate from the busy share | Fixed costs dominate a light load, so an ordinary host would read as slow |
| The thread's CPU clock | It misses a core that is shared or throttled |
| One window | A pause of the process fills one |

Real processes, the dev profile, one relay core and 36 subscribers on seven others, one run on a busy machine:

| Offered, Gbps | Delivered | Shed subscriptions | Relay's CPU share | Delay p99, ms |
|---|---|---|---|---|
| 2.05 | 2.04 | 0 | 0.60 | 108 |
| 3.59 | 2.12 | 519 | 0.64 | 389 |
| 4.62 | 2.07 | 896 | 0.64 | 253 |

The output levels off at about two thirds of the core. The capacity limits plans only, so without directors an overloaded relay does not shed.

## A publisher with a small uplink

Three renditions of two sources take 6.6 Mbps, and a reserve for the largest 2.1 more. A publisher could hand a failed child's copy over instead of holding that
reserve, but only if even its lowest renditions left no room. So on 5.5 Mbps, a 720p rendition with two viewers was refused for lack of a reserve.

1. **Own renditions before the reserve.** A publisher is weak if the renditions that slots need leave no room for it.
2. **Own renditions before further copies.** Relay work and second copies have a high price once they take capacity that the next take may need for first copies.

The planner alone, on the real show with four layouts for each of 5 to 30 seeds. Cells give the settled share of 720p and 360p slots below their target, in percent:

| Limits | Before | 1 alone | 2 alone | Both |
|---|---|---|---|---|
| 40 hosts, 5.5 to 93 Mbps | 5.9; 3.2 | 2.4; 1.4 | 6.1; 2.9 | 2.4; 1.8 |
| 6 hosts, 5.5 to 17 Mbps | 16.5; 9.6 | 8.9; 6.9 | 15.0; 10.0 | 9.4; 6.9 |
| 75 hosts, 8.4 to 33 Mbps | 0.5; 0.8 | 0.1; 0.3 | 0.5; 0.7 | 0; 0 |
| The same: slots below their target, summed over the deltas of a take | 29 | 15 | 18 | 5 |

The second rule was expected to be the larger gain. It only shortens takes. Putting its price on backups too changed nothing measurable, and was dropped.
In the simulator with limits set by hand, both raised the full quality share of `real-show-small` from 94.4 to 96.7% (10 seeds), and of `real-show-wifi` from
89.2 to 92.3% (1 seed). The freezes stayed the same.

Serving 360p slots from the 720p tree would save the publisher 0.85 Mbps. It was not built: the switch needs both renditions at once, which such a publisher lacks room for.

## Subscriptions that leave a rendition and return

An upgrade downgraded lower slots until its supplier had room, and tried to move other edges only before and after all of them. The next run restored the needless ones.
It now tries the moves after each downgrade. Trying the moves at all suppliers first gained nothing.

| Returns for each take, of 400 video subscriptions | Before | After |
|---|---|---|
| Limits of 5.5 to 93 Mbps | 0.40 | 0.17 |
| 11.6 Mbps | 0.70 | 0.40 |
| 14.5 Mbps | 0 | |

## Crop edits

The publisher reports the area that its crops leave, since it alone knows which edits are in force. It does so after 2 s, so a brief crop switches no subscriber twice.
