# Where the time goes

`real-show` with 40 host processes and default options, on 16 idle cores of an AMD EPYC. Release builds of 0.2.2 and of renditions by slot ran side by side on
disjoint cores, with seeds 211 to 213. Each cell is the median of the three runs. The stage is the [codec model](codec-model.md), and the emulator was at most 1.2 ms late at p99.

```sh
scripts/measure-show -- real-show --seed 211
scripts/measure-show --run-binary OLD_BINARY -- real-show --seed 211
```

| Range of the three runs | 0.2.2 | Now |
|---|---|---|
| Video on time | 37 to 39% | **100%, no missed frame** |
| Shed subscriptions | 393 to 399 | 0 |
| Full quality | 35 to 37% | 99.6 to 99.7% |
| First picture p99 | Never | 212 to 245 ms |
| Video p99, p99.99 | Never | 108 to 116 ms, 175 to 192 ms |
| Audio p99.99 | 138 to 150 ms | 137 to 146 ms |

## Time against the limit

A frame's *limit* is its own time in the stage, plus sending it once at its publisher's uplink limit, plus the direct path without jitter. A take's limit adds the measured
time until the publisher has the change, and half a frame interval. A host has finished a take when it has a keyframe at the slot's size for each track that the take adds or enlarges.
The rows of 0.2.2 cover only the frames that arrived.

| ms | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| Video, 0.2.2 | 91 | 270 | 370 | 390 |
| Its limit | 30 | 48 | 106 | 191 |
| **Video, now** | **61** | **88** | **114** | **240** |
| Its limit | 48 | 71 | 88 | 138 |
| Audio, 0.2.2 | 29 | 55 | 72 | 193 |
| Audio, now | 28 | 47 | 63 | 190 |
| Its limit | 25 | 42 | 53 | 57 |
| Take: saved | 13 | | | 16 |
| Take: a host has the change | 43 | 69 | | 74 |
| Take: capture of a slot's first picture | 68 | 99 | 266 | 289 |
| Take: one slot has its picture | 155 | 224 | 339 | 400 |
| **Take: a host has all its pictures** | **204** | **251** | | **400** |
| Its limit | 144 | 174 | | 202 |
| The same in 0.2.2 | Never | Never | | Never |

Video is within 1.3 times its limit up to p99, and a take within 1.5 times up to p90. The long tail of a take is 150 ms: the first picture of about 1% of the slots is captured 200 ms
later than the others. The plans of these runs list a few subscriptions as downgraded, which suggests upgrades that wait for an old route's capacity; that was not traced.

## Shares

Means in ms, from the hosts' traces. Serialization is computed for one copy of a mean frame at the uplink limit, and is part of the measured time in the scheduler; relays forward fragments without waiting for the frame.

| | Total | Stage | Scheduler queue | Serialization | Propagation | Jitter, router queue | Retransmission, repair | Waiting for order |
|---|---|---|---|---|---|---|---|---|
| Fastest 90% of delta frames, 0.2.2 | 105 | 1 | 50 | 5 | 38 | 6 | 3 | 2 |
| **Now** | **58** | **21** | 3 | 1 | **28** | 4 | 0 | 0 |
| Fastest 90% of keyframes, 0.2.2 | 243 | 1 | 84 | 100 | 38 | 6 | 6 | 0 |
| Now | 74 | 24 | 12 | 5 | 29 | 5 | 0 | 0 |
| Fastest 90% of audio, now | 26 | 1 | 0 | 0 | 22 | 3 | 0 | 0 |

| Slowest 1% | Total | Stage | Scheduler | Path | Retransmission, repair | Waiting for order |
|---|---|---|---|---|---|---|
| Delta frames, 0.2.2 | 378 | 1 | 236 | 63 | 23 | 54 |
| Delta frames, now | 128 | 36 | 11 | 70 | 7 | 2 |
| Keyframes, now | 163 | 33 | 45 | 73 | 6 | 4 |
| Audio, now | 71 | 1 | 0 | 63 | 4 | 2 |

| Hosts: p50 / p90 / most | 0.2.2 | Now |
|---|---|---|
| Cores, without codecs and with tracing | 0.09 / 0.10 / 0.10 | 0.10 / 0.11 / 0.11 |
| Share of the uplink limit | 0.83 / 0.90 / 0.93 | 0.46 / 0.61 / 0.71 |

Hosts mostly wait for the network, and no frame touches a disk. In 0.2.2 the slowest frames waited behind keyframes of 100 ms a copy on full uplinks. Now they cross the longest paths
after a slow 720p job, and keyframes also wait for their own other copies. Audio has no queue, so what its p99.99 has beyond the longest path is the recovery of lost packets.

## Limits

Simulator, with the worst value over the seeds. *By hand* is `--uplink-reserve 7Mbps`.

| `real-show` with | Seeds that pass | Missed frames | Decodable freeze | Video p99 | What breaks |
|---|---|---|---|---|---|
| Nothing changed | 64 of 64 | 0 | 0 | 114 ms | |
| 100 hosts | 6 of 6, and one run on processes | 0 | 0 | 119 ms | |
| Five hangs at once | 8 of 8 | 0 | 0 | 107 ms | |
| No directors, and one or five hangs | 12 of 14 | 0 | 0 | 114 ms | Full quality, which also counts changes that cannot be saved |
| No directors, and ten hangs | 4 of 6 | 18 | 567 ms | 116 ms | The first freezes, in two seeds |
| A take every second | 3 of 4 | 0 | 0 | 119 ms | Full quality of 94.8%: a slot grows before its picture does |
| `gallery`, by hand | 8 of 8 | 0 | 0 | 96 ms | |
| `gallery` | 0 of 4 | 10% of video | 14 s | | Hosts leave 8 Mbps of a measured uplink for a broadcast of 6, and shed |
| `real-show-wifi`, by hand | 0 of 8 | 0.4% of video | 3.6 s | 295 ms | See below |

Home networks break first, not size or failures. Removing one condition at a time from `real-show-wifi`, by hand:

| Median (worst) | Missed frames | Decodable freeze, ms | Full quality | Broadcast's rate |
|---|---|---|---|---|
| All conditions | 821 (1,584) | 2,100 (3,633) | 93% (79%) | 88% (86%) |
| No uplink under 20 Mbps | 159 (343) | 1,367 (1,633) | 99% (98%) | 90% (88%) |
| No stalls | 36 (66) | 533 (1,367) | 93% (84%) | 99.8% |
| No stalls, loss or jitter | 0 (15) | 0 (167) | 94% (82%) | 99.8% |

- **Capacity:** a limit of 5 Mbps cannot carry three renditions of two sources, so some slots get a smaller one. The longest freezes of the traced seed all start at such publishers, whose uplinks have no room for repairs.
- **Estimator:** only stalls slow the broadcast. A reserve of 9 Mbps still leaves it 90%, so a fixed limit does not protect it.
- **Repair:** loss alone misses few frames, but the median run's longest freeze is still 533 ms. In the traced seed, a picture returns 300 to 400 ms after the last missed frame.

## What is worth speeding up

1. Recovery from loss and stalls: it is all that separates Wi-Fi from its freeze gate, and audio p99.99 from its goal of 110 ms. A second path or parity would avoid the round trip.
2. The stage: 21 of the typical 58 ms. A job answers with all its pictures at once, so a thumbnail waits 15 ms for the 720p encoder.
3. The last 1% of a take's slots.

Scheduler queues and host CPU time are not: together they add 3 ms.
