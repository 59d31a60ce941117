# Where the time goes

`real-show` with 40 host processes and default options, in release builds on a 32-core AMD EPYC virtual machine that ran nothing else. The stage is the
[codec model](codec-model.md). [The peak load](peak-load.md) has the run of 4,000 hosts.

```sh
scripts/measure-show -- real-show --seed 7301
scripts/measure-show --run-binary OLD_BINARY -- real-show --seed 7101
```

There were three builds of 0.3.0. *Earlier* alternated with 0.2.2 (6d3465b). *Later* adds the gentler probes beside a broadcast and the faster plan after a cut, and alternated with the baseline (82fca8c).
*Final* uses those probes [only on noisy uplinks](one-estimator.md).
No run was discarded. In some, the hypervisor withheld cores; \* marks a run whose group, of 2 to 5 minutes, waited over 300 core-seconds for it.
The other groups waited under 6, except two of 0.2.2 with real codecs, at 87 and 121.

| Seeds | 0.2.2, 7101 to 7103 | Earlier, 7101 to 7103 | Earlier, untraced, 7111 to 7113 | Later, 7301\*, 7302, 7303\* |
|---|---|---|---|---|
| Missed frames | 213,280; 215,541; 214,889 | 0 | 0 | **0** |
| Shed subscriptions | 390; 403; 399 | 0 | 0 | 0 |
| Full quality, % | 37; 36; 32 | 99.8; 99.8; 99.8 | 99.8; 99.7; 99.8 | 99.6; 99.8; 99.7 |
| First picture p99, ms | Never | 237; 238; 237 | 245; 214; 232 | 263; 227; 239 |
| Video p99, ms | Never | 112; 114; 118 | 117; 111; 116 | 114; 111; 107 |
| Video p99.99, ms | Never | 192; 194; 201 | 211; 192; 200 | 192; 188; 179 |
| Audio p99.99, ms | 147; 156; 150 | 77; 77; 81 | 90; 72; 90 | 79; 86; 83 |
| Broadcast's rate, %; **fails its gate of 99** | | 98.4; 98.6; 98.6 | 98.6; 98.5; 98.7 | 98.6; 98.6; 98.3 |
| CPU s/Gbit | 7.8; 7.9; 7.7 | 16.5; 17.3; 16.9 | 16.6; 16.5; 17.8 | 19.2; 16.1; 17.0 |

The final build, untraced, with seeds 7411 to 7413, missed no frame either. It had a first picture p99 of 242, 202 and 231 ms, a video p99 of 115, 116 and 109 ms,
an audio p99.99 of 81, 71 and 77 ms, and a broadcast at 98.7, 98.6 and 98.8%.

The process engine models the broadcast in its proxy, so a host's interface counters never show it, as with a broadcast from another machine; see [one estimator](one-estimator.md).
A host takes 0.1 cores, as in 0.2.2. A gigabit costs twice as much because that time delivers smaller frames.

## Time against the limit

A frame's *limit* is its own time in the stage, plus sending it once at its publisher's uplink limit, plus the direct path without jitter. A take's limit adds the measured
time until the publisher has the change, and half a frame interval. A host has finished a take when it has a keyframe at the slot's size for each track that the take adds or enlarges.
Each cell is the median of the three later runs, with the worst run's last in parentheses. The rows of 0.2.2 are from seeds 211 to 213 of an older series, and cover only the frames that arrived.

| ms | p50 | p90 | p99 | Last |
|---|---|---|---|---|
| **Video** | **61** | **89** | **111** | **243** (257) |
| Its limit | 48 | 72 | 89 | 130 |
| Video, 0.2.2 | 91 | 270 | 370 | 390 |
| Audio | 29 | 47 | 59 | 175 (180) |
| Its limit | 26 | 43 | 53 | 56 |
| Audio, 0.2.2 | 29 | 55 | 72 | 193 |
| Take: saved | 11 | | | 11 (22) |
| Take: a host has the change | 40 | 66 | | 68 (82) |
| Take: capture of a slot's first picture | 71 | 91 | 104 | 126 (226) |
| Take: one slot has its picture | 161 | 207 | 269 | 304 (308) |
| **Take: a host has all its pictures** | **199** | **239** | | **304** (308) |
| Its limit | 140 | 163 | | 183 |

Video is within 1.3 times its limit up to p99, and the last frame within 1.9. A take is within 1.5 times up to p90, and 1.7 for the last host. Its long tail is 65 ms.
In the older series it was 150 ms, because 1% of the slots had their first picture captured 200 ms late; the p99 of that time is now at most 120 ms in all six traced runs.

## Shares

Means in ms, from the hosts' traces. Serialization is computed for one copy of a mean frame at the uplink limit, and is part of the measured time in the scheduler; relays forward fragments without waiting for the frame.

| Fastest 90% | Total | Stage | Scheduler queue | Serialization | Propagation | Jitter, router queue | Retransmission, order |
|---|---|---|---|---|---|---|---|
| **Delta frames** | **58** | **21** | 2 | 1 | **29** | 5 | 0 |
| Delta frames, 0.2.2 | 105 | 1 | 50 | 5 | 38 | 6 | 5 |
| Keyframes | 74 | 23 | 11 | 4 | 30 | 7 | 0 |
| Keyframes, 0.2.2 | 243 | 1 | 84 | 100 | 38 | 6 | 6 |
| Audio | 27 | 1 | 0 | 0 | 24 | 2 | 0 |

| Slowest 1% | Total | Stage | Scheduler | Path | Retransmission, repair | Waiting for order |
|---|---|---|---|---|---|---|
| Delta frames | 124 | 37 | 10 | 66 | 8 | 2 |
| Delta frames, 0.2.2 | 378 | 1 | 236 | 63 | 23 | 54 |
| Keyframes | 159 | 34 | 49 | 56 | 9 | 0 |
| Audio | 63 | 1 | 1 | 60 | 1 | 0 |

| Hosts | p50 | p90 | Most |
|---|---|---|---|
| Cores, without codecs and with tracing | 0.11 | 0.12 | 0.13 |
| Share of the uplink limit | 0.46 | 0.65 | 0.73 |

Hosts mostly wait for the network, and no frame touches a disk. In 0.2.2 the slowest frames waited behind keyframes of 100 ms a copy on full uplinks. Now they cross the longest paths
after a slow job in the stage, and keyframes also wait for their own other copies. The slowest audio is simply that of the longest paths.

## Other scenarios

Simulator, final build, seeds from 7301, which nothing was tuned on. Cells give the median and the worst seed.

| Scenario | Seeds that pass | With the later build | Missed frames | Decodable freeze, ms | Video p99, ms | Failed gates |
|---|---|---|---|---|---|---|
| `real-show` | 14 of 20 | 20 | 0 | 0 | 107 (112) | Broadcast down to 98.6% |
| `real-show-global` | 1 of 6 | 6 | 5 (16) | 533 (533) | 187 (189) | Broadcast down to 96.8% |
| `peering-failure` | 2 of 4 | 4 | 584 (602) | 1,067 (1,167) | 122 (124) | Broadcast down to 98.8% |
| `shared-uplink`, which may shed | 2 of 3 | 3 | 2,568 (3,428) | 14,367 (15,200) | 257 (329) | Broadcast 98.0% |
| `uneven-uplinks` | 3 of 3 | 3 | 163 (248) | 2,333 (2,367) | 228 (232) | |
| `bufferbloat` | 0 of 4 | 3 | 0 | 0 | 114 (117) | Broadcast 96.3 to 98.8% |
| `regional-outage` | 2 of 6 | 3 | 89 (1,575) | 500 (733) | 119 (169) | The freeze in two; broadcast in three |
| `real-show-small` | 3 of 20 | 5 | 12 (38) | 467 (933) | 227 (282) | Broadcast down to 89% |
| `gallery` | 0 of 3 | 0 | 2 (3,229) | 467 (1,833) | 263 (375) | First picture 658 to 1,207 ms; broadcast in one |
| `real-show-wifi` | 0 of 4 | 0 | 138 (431) | 1,200 (1,433) | 246 (268) | Broadcast down to 78%; the freeze in three; shedding in one |

On these seeds, the later build froze longer in `gallery` (up to 2.6 s) and less in `shared-uplink` (median 2.4 s). Seeds 7401 to 7408 confirmed neither difference:

| | Later | Final |
|---|---|---|
| `gallery`: seeds that pass; freezes over 0.5 s | 3; 3.7 s | 2; 2.1 and 4.1 s |
| `shared-uplink`: seeds that pass; median freeze; most shed subscriptions | 8; 12.7 s; 92 | 5; 12.7 s; 93 |

The earlier build, on seeds from 7101, passed `real-show` in 16 of 20, `real-show-global` in 3 of 6 and `regional-outage` in 1 of 6. The first two missed no frame or at most 3, but their
broadcasts fell just below 99%. The last froze for up to 1,233 ms.

## Opaque frames

`relay-failure` on processes, seeds 7101 to 7103. Only the disturbed run of the baseline missed frames: 99,073.

| | Baseline | 0.2.2 | Earlier | Later |
|---|---|---|---|---|
| Video p50, ms | 225\*; 49; 50 | 55; 55; 55 | 57; 57; 58 | 60\*; 55; 58\* |
| Video p99, ms | Never\*; 138; 139 | 126; 125; 126 | 134; 131; 142 | 136\*; 132; 136\* |
| Video p99.99, ms | | 192; 191; 194 | 205; 189; 210 | 200\*; 206; 211\* |
| Audio p99.99, ms | | 147; 155; 153 | 70; 68; 69 | 87\*; 69; 72\* |
| Wire bytes for each payload byte | 1.39\*; 1.09; 1.09 | 1.10 | 1.17 | 1.17 |
| CPU s/Gbit | 10.9\*; 8.1; 8.1 | 6.0; 6.5; 5.7 | 7.1; 6.9; 7.0 | 8.3\*; 6.3; 6.9\* |
| Largest host, MiB | 17 | 29 | 32 | 33 |

The slowest audio takes half as long as in 0.2.2. Video p99 is 6 to 16 ms **worse**, CPU time about 15%, and hosts send 7% more. The
[second audio path](audio-second-path.md) and [encryption](relay-throughput.md) add bytes to uplinks that this load fills to two thirds, which is the likely cause; it was not isolated.

`benchmarks/compare` with `steady`, later build, seeds 7201\*, 7202 and 7203:

| | Missed frames | Video p99, ms | Audio p99, ms | CPU s/Gbit | MiB |
|---|---|---|---|---|---|
| trackmesh | 130; 0; 0 | 168; 133; 141 | 101; 59; 58 | 8.7; 6.4; 6.9 | 32 |
| moq-relay 0.17.10 | 0 | 188; 91; 93 | 180; 82; 82 | 14.4; 16.5; 17.4 | 348 to 360 |
| Batched bare UDP | 9,163; 11,534; 6,873 | Never | 139; 145; 134 | 4.3; 3.4; 3.4 | 10 |

The earlier build had a video p99 of 128, 135 and 138 ms on the same seeds. One disturbed run of moq-relay in `relay-failure` froze for 8.2 s.

## Real codecs

`web/benchmarks/real-show/run.js`, with about 24,500 samples of slots and 74,600 video frames in a run. Runs of 0.2.2 and the earlier build alternated.

| | 0.2.2 | Earlier | Later |
|---|---|---|---|
| Samples of an empty slot | 9,825; 10,076; 9,658 | 0\*; 0; 0 | 0\*; 0; 168\* |
| Samples of a picture smaller than its slot | | 3,052\*; 0; 0 | 0\*; 0; 20,142\* |
| Gaps in video | | 87\*; 0; 0 | 0\*; 0; 888\* |
| Longest still picture, ms | 17,000 | 1,005\*; 0; 0 | 0\*; 0; 2,200\* |
| Video p99, ms | 85; 90; 84 | 208\*; 58; 59 | 58\*; 58; 337\* |

The two failed runs were not traced. Their groups waited 353 and 1,443 s for the hypervisor, but so did one that passed, for 384 s; the wait is known only for a whole group.
Stages that lack CPU time would explain the small pictures.

## Commands

`scripts/measure-waits --repeats 3`, once for each build, in median ms with 4 and 100 hosts. The script had hung since it added a second `?` to a URL.

| | 0.2.2 | Later\* | Final |
|---|---|---|---|
| `manifest take` | 9; 19 | 13; 101 | 14; 122 |
| `manifest subscribe` | 11; 29 | 16; 54 | 14; 53 |
| `manifest export` | 7; 23 | 9; 285 | 10; 35 |
| `edit mask` | 12; 31 | 15; 15 | 13; 17 |
| `status` | 8; 27 | 8; 25 | 9; 29 |
| A host's start to its first frame | 99; 146 | 111; 185 | 111; 163 |

The export was the worst gap, and [is fixed](show-groups.md). A take of 100 hosts is still six times slower than in 0.2.2; it was not profiled.

## Limits, before encryption and the single estimator

These runs were not repeated. Simulator, with the worst value over the seeds. *By hand* is `--uplink-reserve 7Mbps`.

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

1. Large failures, the gallery and home networks: they miss gates, and the wired show is within twice its limit.
2. The stage: 21 of the typical 58 ms. A job answers with all its pictures at once, so a thumbnail waits 15 ms for the 720p encoder.
3. The 7% of bytes that 0.3.0 added, on full uplinks.

Scheduler queues and host CPU time are not: together they add 3 ms.
