# Audio on a second path

## Problem

A lost audio frame waited for the next one to reveal the loss, and then for a round trip; behind a hung relay it waited for the repair.
Audio p99 was 57 ms, but p99.99 132 to 158 ms. The monitor mix must conceal that, or run that much later.

## Design

Each subscriber asks one member of its route for a permanent second copy: the one with the least delay from the publisher plus delay to
itself, among those whose planned path has none of its relays. Segments carry the publisher's delays for that. It is normally the publisher,
and for the publisher's children a nearby member. The planned backup was not used (not measured): it may share a relay, is chosen for the
400 ms deadline, and the publisher's children have none. The receiver asks, because only it knows of a congested downlink.

## Options

`lab run SCENARIO --engine sim`. Audio p99.99 in ms by seed, mean video p99, and wire bytes per payload byte.

| Option | Seeds | `relay-failure` | `real-show` |
|---|---|---|---|
| One path | 1, 2 | 148, 142; 117.9; 1.095 | 147, 132; 105.1; 1.142 |
| Copies in the best-effort class | 1, 2 | 107, 92; 117.4; 1.145 | 87, 91; 104.2; 1.266 |
| Copies in the audio class, within 90% of the uplink | 1, 2 | 81, 86; 119.3; 1.147 | 76, 84; 105.3; 1.265 |
| The same within 97%, the rest as best effort | 1, 2 | 89, 77; 119.2; 1.147 | |
| One path, on a later commit | 3 to 5 | 134 to 158; 113.8; 1.095 | 134 to 147; 107.8; 1.142 |
| **Audio class, and a supplier stays unless another is 5 ms faster** | 3 to 8 | **66 to 67**; 122.4; 1.153 | **64 to 65**; 108.0; 1.282 |

A best-effort copy waits for each keyframe's burst, which misses the goal of 90 ms. In the audio class, the copies are admitted only into what
planned copies and leases leave, and stop for 5 s when the uplink's estimate falls. So they shed no video, but delay it.
The last two rows also differ in their seeds and in a planner change, so their 8.6 ms of video p99 are not attributed; equal seeds gave 1.4 ms.

I first assumed that minimum round trips are stable enough to select by. A test with equal delays showed the supplier changing every 100 ms,
and each change left a frame without its copy.

| Other scenarios | One path | Two paths |
|---|---|---|
| `real-show-small`, 24 seeds: mean missed frames; audio p99; full quality | 45; 170 ms; 0.793 | 40; 159 ms; 0.782 |
| `gallery`, seed 1: missed frames; shed; audio p99 | 124,417; 490; 80 ms | 124,949; 492; 64 ms |
| `real-show-wifi`, 3 seeds, before the 5 s pause existed: missed frames | 308, 171, 632 | 420, 143, 858 |

## Lossy links

An outage of an access link takes both paths, and a track with one subscriber has only one. A link with 0.5% loss or more therefore sends each
audio frame again after 45 ms, as best effort. That is not the rule everywhere, because in the lab's loss model a burst counts
datagrams, not time, and because it does not help against a hung relay.
