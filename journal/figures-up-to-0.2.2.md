# Figures of releases 0.1.3 to 0.2.2

This was `docs/performance.md` in release 0.2.2. That page now has only the current figures.

A *freeze* counts only missed frames. The *decodable freeze*, for which a picture stands still, also counts the wait for the next keyframe:
with the lab's encoders, one missed frame can cost 2 s. It is 0 wherever the freeze is 0. For other runs, only the
[simulator's table](#delay-and-repair) has it.

## Scenarios on real processes

Each run is `trackmesh lab run SCENARIO --seed SEED --json`, from `cargo build --release --locked`, on a
32-core AMD EPYC virtual machine with 125 GiB and Linux 6.18. Hosts and directors are processes; the lab emulates the
network between them. Release 0.1.3 is commit `be8e77e`. Commit `722a528` differs from it only in a timeout of a starting director.

### Against the release before the bug fixes

Commit `597edca` of 0.2.2 and `a66702a` ran seeds 981 to 983 in turn, on a virtual machine that ran nothing else. Every run kept all promises
and missed no frame. The bold figure misses the goal of 15 ms. With seeds 972 and 973, `a66702a` had longer gaps in `relay-failure`: 230 and 255 ms.

| | `relay-failure`: `597edca` | `a66702a` | `fleet`: `597edca` | `a66702a` |
|---|---|---|---|---|
| Longest delivery gap, ms | 173; 175; 187 | 199; 185; 175 | 175; 167; 177 | 167; 172; 166 |
| Audio delay p99, ms | 60; 61; 62 | 65; 66; 62 | 62; 61; 61 | 61; 61; 61 |
| Video delay p99, ms | 126; 122; 128 | 122; 122; 126 | 122; 121; 127 | 125; 123; 127 |
| CPU s per gigabit | 5.7; 6.1; 5.3 | 5.9; 5.7; 5.7 | 6.4; 6.3; 5.8 | 6.0; 6.2; 5.3 |
| Largest host RSS, MiB | 29; 29; 29 | 26; 26; 26 | 29; 29; 29 | 27; 27; 27 |
| Commit p50, ms | 4.3; 3.8; 3.7 | 4.3; 3.8; 3.9 | 5.7; 5.1; 4.1 | 4.4; 4.4; 3.6 |
| Commit p99, ms | 7.0; 7.2; 6.0 | 6.8; 6.5; 5.8 | **17.1**; 9.5; 7.4 | 10.7; 9.7; 7.1 |
| Changes resume after the leader's crash, ms | | | 574; 584; 613 | 583; 598; 679 |
| Busiest replica, cores | | | 0.93; 0.95; 0.91 | 0.86; 0.92; 0.76 |
| Largest replica, MiB | 48; 50; 48 | 45; 44; 41 | 303; 280; 255 | 269; 259; 254 |

### Against the baseline

`relay-failure` with seeds 934, 935 and 936, in turn with the tag `baseline`, on a machine that ran nothing else. A run has
about 900,000 frames.

| | `be8e77e` | `baseline` |
|---|---|---|
| Missed frames | 0; 0; 0 | 0; 0; 0 |
| Longest delivery gap, ms | 181; **225**; 170 | **243**; **230**; **242** |
| Audio delay p99, ms | 58; 60; 61 | 57; 59; 61 |
| Video delay p50, ms | 52; 56; 53 | 47; 51; 49 |
| Video delay p99, ms | 120; 130; 116 | 131; 149; 134 |
| Keyframe delay p99, ms | 156; 168; 158 | 179; 201; 177 |
| Subscribe latency p99, ms | 177; 197; 164 | 170; 183; 173 |
| Wire bytes per payload byte | 1.092; 1.094; 1.093 | 1.086; 1.086; 1.086 |
| CPU s per gigabit | 5.1; 5.2; 5.2 | 8.0; 8.0; 7.8 |
| Largest host RSS, MiB | 24; 23; 24 | 16; 16; 16 |

Bold figures miss the goal of 200 ms. The wire bytes of `baseline` omit the director connections.
The same comparison with `722a528` missed no frame either, with gaps of 168, 189 and 177 ms.

### Built-in scenarios

Commit `722a528` with seeds 921 to 923, two runs at a time. Cells give the median and the worst seed; times are ms.
Every run kept all promises and met its gates. The only goal missed is the on-time payload of one `overload` run: 77.6% of all uplinks, against 78%.
The lab needs spare CPU time: beside a fleet run at a higher priority, [24 of these 33 runs failed](baseline.md#runs-on-a-starved-machine).

| Scenario | Missed frames | Freeze | Delivery gap | Audio p99 | Video p99 | Keyframe p99 |
|---|---|---|---|---|---|---|
| `relay-failure` | 0 (0) | 0 (0) | 188 (192) | 59 (64) | 125 (125) | 162 (165) |
| `steady` | 0 (0) | 0 (0) | 189 (194) | 60 (66) | 127 (129) | 162 (167) |
| `stampede` | 0 (0) | 0 (0) | 202 (226) | 59 (64) | 122 (125) | 162 (164) |
| `version-skew` | 0 (0) | 0 (0) | 172 (174) | 66 (71) | 134 (141) | 172 (182) |
| `late-edits` | 0 (0) | 0 (0) | 176 (199) | 62 (63) | 127 (129) | 167 (167) |
| `director-outage` | 0 (0) | 0 (0) | 186 (191) | 60 (67) | 124 (128) | 166 (167) |
| `global` | 2 (3) | 33 (67) | 278 (340) | 145 (147) | 204 (207) | 240 (244) |
| `lossy` | 0 (0) | 0 (0) | 274 (302) | 82 (89) | 162 (166) | 197 (206) |
| `heavy` | 0 (0) | 0 (0) | 255 (261) | 67 (68) | 199 (207) | 242 (253) |
| `overload` | 1 (2) | 33 (67) | 241 (266) | 76 (77) | 241 (245) | 263 (266) |
| `home-networks` | 0 (0) | 0 (0) | 237 (249) | 104 (106) | 123 (127) | 158 (159) |

## The real show

These scenarios fail their gates, because video is shed: every slot receives the full-size source, and hosts leave 8 Mbps for a broadcast of 6 Mbps.
The table gives the range of seeds 1 to 3 in the simulator. The limit by hand is 18 Mbps, or on uneven uplinks all that the broadcast leaves.
The first two rows were measured with limits 2% of the uplink below the default, and `gallery` and `uneven-uplinks` with the lower limits of 0.2.0.
[The journal](real-show.md) has more figures.

| Scenario | Video on time with measured limits, % | With limits set by hand, % | Broadcast rate share with measured limits, % |
|---|---|---|---|
| `real-show` | 38 | 45-50 | 99.9 |
| `real-show-wifi` | 50-53 | 66-68 | 88-91 |
| `gallery` | 5 | 10 | 99.9 |
| `shared-uplink` | 86-87 | 96-97 | 99.8 |
| `uneven-uplinks` | 30-33 | 72-80 | No broadcasts |

If the encoder ignores keyframe requests, the first picture of a new subscription takes up to one keyframe interval: 2.1 s at p99 in `relay-failure`.

## Delay and repair

Simulator results at commit `722a528`, on seeds from 921, which tuning did not use. Cells give the median and the worst seed; times
are ms. Every run kept every promise and met its gates.

```sh
trackmesh lab run heavy --engine sim --seed 921
```

| Scenario | Seeds | Missed frames | Freeze | Decodable freeze | Delivery gap | Audio p99 | Video p99 | Keyframe p99 | Keyframe roofline |
|---|---|---|---|---|---|---|---|---|---|
| `relay-failure` | 20 | 0 (0) | 0 (0) | 0 (0) | 173 (201) | 56 (59) | 116 (135) | 156 (185) | 65 |
| `steady` | 20 | 0 (0) | 0 (0) | 0 (0) | 173 (218) | 56 (59) | 118 (137) | 159 (187) | 65 |
| `stampede` | 20 | 0 (0) | 0 (0) | 0 (0) | 210 (301) | 56 (60) | 116 (129) | 154 (172) | 65 |
| `version-skew` | 20 | 0 (0) | 0 (0) | 0 (0) | 170 (244) | 62 (67) | 125 (137) | 161 (186) | 65 |
| `late-edits` | 20 | 0 (0) | 0 (0) | 0 (0) | 170 (207) | 56 (61) | 118 (132) | 156 (183) | 65 |
| `director-outage` | 20 | 0 (2) | 0 (33) | not recorded | 181 (250) | 57 (60) | 124 (164) | 166 (230) | 65 |
| `global` | 20 | 0 (5) | 0 (67) | 0 (2000) | 276 (330) | 144 (150) | 193 (206) | 236 (249) | 145 |
| `lossy` | 20 | 0 (16) | 0 (67) | 0 (2033) | 292 (409) | 77 (86) | 158 (195) | 201 (257) | 88 |
| `heavy` | 20 | 0 (1) | 0 (33) | not recorded | 228 (289) | 59 (62) | 193 (216) | 232 (277) | 80 |
| `overload` | 20 | 0 (122) | 0 (267) | 0 (3900) | 270 (372) | 67 (90) | 229 (263) | 263 (295) | 80 |
| `overload-renditions` | 4 | 0 (1) | 0 (33) | 0 (33) | 238 (255) | 77 (86) | 192 (212) | 227 (242) | 80 |
| `overload-relays` | 4 | 0 (0) | 0 (0) | 0 (0) | 228 (248) | 68 (82) | 185 (192) | 219 (232) | 80 |
| `home-networks` | 4 | 0 (0) | 0 (0) | 0 (0) | 239 (254) | 91 (102) | 114 (118) | 146 (150) | 65 |
| `large-session` | 4 | 0 (0) | 0 (0) | 0 (0) | 182 (298) | 61 (62) | 125 (127) | 174 (180) | 65 |
| `stalls` | 4 | 122 (361) | 383 (533) | 2050 (5600) | 455 (562) | 138 (149) | 203 (232) | 264 (280) | 65 |
| `slow-downlink` | 20 | 517 (705) | 850 (1567) | 2683 (4800) | 911 (1071) | 86 (105) | 133 (154) | 176 (202) | 65 |
| Demand ratio 0.85 | 4 | 0 (0) | 0 (0) | 0 (0) | 198 (244) | 59 (61) | 168 (169) | 196 (199) | 69 |
| Demand ratio 0.88 | 4 | 0 (0) | 0 (0) | 0 (0) | 198 (206) | 80 (91) | 192 (198) | 215 (230) | 70 |

The last two rows are `relay-failure` with `video.bitrate` at 1.92 and 2 Mbps.

| Roofline | Derivation | Result |
|---|---|---|
| Delay | The longest direct path, 50 ms (130 in `global`), plus one copy of the frame: 15 ms for a 1.5 Mbps keyframe at 25 Mbps | Audio p99 is 7 ms above it at the reference load. A keyframe also waits for the other copies and tracks on each uplink. |
| Repair | 65 ms of detection, a round trip of 14 to 100 ms to the backup, and one frame interval: a gap of 112 to 198 ms | The longest gap of a `relay-failure` run, losses included, is 157 to 201 ms |
| Capacity | A demand ratio of 1; the planner uses 0.955, reserves included | A relay failure costs no frame at 0.88 |
| Payload in overload | 7 copies of 3 Mbps on each uplink, and the audio: 87% of all uplinks | 78.3% to 81.4% on time; reserves take the seventh copy on many hosts |

Known limits:

- The delivery gap of `relay-failure` exceeds its goal of 200 ms by 0.5 ms on one of 20 seeds. The goal is 2 ms above the roofline of
  the longest path. [The journal](delivery-gap.md) has the attempts. All other goals hold on all 20 seeds.
- In `heavy`, part of a scene change waits for old routes to retire: subscribe latency p99 is 422 to 533 ms, against 163 to 222 ms in `steady`.
- Second copies and parity raise wire bytes per payload byte to between 1.14 and 1.22 in `global`, against 1.09 in `steady`.

[`lab explain`](../docs/lab.md#explaining-slow-frames) divides the delay of a run's slowest frames among these causes.

## Home networks

The table gives the range of 6 runs of `cargo test --release --test nat -- --nocapture`, behind the
kernel's NAT. These paths have no propagation delay; on the internet, add several round trips.

| Event | Longest time without a frame, ms |
|---|---|
| Process start with `--uplink-limit`: NAT or double NAT | 153 to 283 |
| The same: port-randomizing NAT, through a relay node | 480 to 513 |
| The same: UDP blocked | 774 to 807 |
| New port, both hosts behind NAT | 137 to 169 |
| New IP address, both hosts behind NAT | 231 to 387 |
| New IP address of a private host | 37 to 60 |
| UDP is blocked in mid-show | 653 to 674 |
| UDP is allowed again | 22 to 32 |

- The test `nat::broadcast` requires a paced 6 Mbps TCP flow on each full 20 Mbps uplink to keep its rate
  through a relay failure.
- With a CPU-starved host and director, the measured uplink was up to 22% too low.

## Encoders

Time from handing an encoded video frame to one host until a reader on a second host has it, on
loopback. The frame WebSocket is the reference. Each figure is the range of 3 runs of 240 frames at
30 frames/s, on a 32-core AMD EPYC virtual machine under other load. No frame was lost on the MPEG-TS
and WebSocket paths.

| Path | Median, ms | p99, ms | Median over the reference, ms |
|---|---|---|---|
| WebSocket in and out | 1.6 to 1.8 | 6.3 to 7.2 | |
| MPEG-TS in, UDP | 1.4 to 2.0 | 5.5 to 9.2 | -0.4 to 0.4 |
| MPEG-TS in, TCP | 1.4 to 2.1 | 4.7 to 12.5 | -0.4 to 0.5 |
| MPEG-TS in, pipe | 1.6 to 1.7 | 4.7 to 16.1 | -0.2 to 0.1 |
| MPEG-TS in, HTTP | 1.7 to 1.8 | 4.9 to 9.2 | 0.0 to 0.2 |
| WHIP in, with Chromium's pacer | 2.3 to 3.4 | 11.0 to 13.8 | 0.7 to 1.6 |
| MPEG-TS out | 1.9 to 2.1 | 6.6 to 7.8 | 0.3 |

```sh
TRACKMESH_BINARY=$PWD/target/release/trackmesh node web/benchmarks/encoders.js
```

The video is 1.5 Mbps from x264, or for WHIP the fake camera of Chromium 156 at 640x360. The table
leaves out the encoder's own delay and these waits:

- About 1 in 184 video frames from ffmpeg's MPEG-TS muxer fills its last packet exactly, and waits one
  frame interval for the next. `-omit_video_pes_length 0` avoids that for frames under 64 KiB.
- Video from another MPEG-TS muxer waits for the start of the next frame.
- Without the [low-delay options](../docs/encoders.md#ffmpeg), ffmpeg batched AAC so that the host delayed the
  video by 250 ms.

## Compositor

Ten sources of 720p at 30 frames/s and 1.5 Mbps, each with Opus audio, on one 1920x1080 page: 300
frames/s in total. The delay runs from a wall-clock time that ffmpeg burns into the frame, through x264,
the MPEG-TS ingest and two hosts on loopback, until the page passes those pixels to the browser for
display. Each figure is the range of 3 runs of 6 to 8 s, in headless Chromium 156 without a GPU, on a
32-core AMD EPYC virtual machine under other load.

| Page | Frames/s | Median delay, ms | p99, ms | Maximum, ms | Browser CPU, cores |
|---|---|---|---|---|---|
| Default: workers, `delay_ms=350` | 298 to 300 | 364 to 366 | 376 to 377 | 386 to 413 | 4.6 to 5.0 |
| The same code on the main thread | 148 to 152 | 457 to 509 | 629 to 665 | 659 to 706 | 3.1 to 3.3 |
| Workers, `--chroma-key` on all ten | 297 to 298 | 366 to 369 | 401 to 412 | 433 to 445 | 4.0 to 4.9 |
| Workers, `--delay-ms 100` | 295 to 300 | 115 to 117 | 124 to 129 | 127 to 133 | 4.0 to 4.4 |
| Workers, browser limited to 3 cores | 224 to 283 | 435 to 462 | 484 to 504 | 499 to 525 | 3.0 |

```sh
TRACKMESH_BINARY=$PWD/target/release/trackmesh node web/benchmarks/compositor.js
```

The CPU figure includes the DevTools connection, which copies every WebSocket message, and varies with
the other load: three more runs of the default page took 3.7 to 3.9 cores for 289 to 301 frames/s.

## Fleet

Unless noted, a run has five directors. Each session has a change every 3 s and an edit each second, and the lab reads up to 200
manifests and plans a second. Hosts without media are [control hosts](../docs/lab.md#control-hosts), whose link measurements are modelled.
All machines are AMD EPYC virtual machines. Bold figures miss a goal or gate. No figure is extrapolated. That all 4,000 hosts can
carry media at once is an extrapolation: sessions share only the directors, and at most 993 hosts have carried media together.

### On many machines

These runs of commit `722a528` use the [commands for separate machines](../docs/lab.md#separate-machines). Each host with media had a 2-core
machine, which also ran its share of the control hosts. Directors had 4 cores, shared one site with the crew, and used TLS. Tunnels
with MTU 1,500 added 7 to 50 ms one way between five sites, up to 2 ms of jitter and 0.1% loss between hosts. The kernel capped each
uplink at 25 Mbps with a 100 ms queue. The tunnels use the machines' own cores, whose speed varies by up to a factor of 2.

Cells list seeds from 921; `fleet-replica-loss` has seed 901 first. The last column is `examples/scenarios/fleet-media.toml` with media in only three sessions, whose
busiest relays hang; the leader is also killed. Its caps had a burst of 40 ms.

| | `fleet` | `fleet-surges` | `fleet-replica-loss` | `fleet-media` |
|---|---|---|---|---|
| Hosts; with media; machines | 4,000; 40; 47 | 4,003; 40; 47 | 4,063; 40; 47 | 4,000; 93; 100 |
| P1 to P8 | held | held | held in 3 runs; **P2 and P5 broken** in the last | held |
| Missed frames | 0; 0 | 0; 0 | 0; 0; 0; 8,769 | 0; 1; 15 |
| Expected frames per run, millions | 0.94 | 0.93 | 0.94 | 3.2 |
| Longest freeze, ms | 0; 0 | 0; 0 | 0; 0; 0; **8,800** | 0; 33; 133 |
| Video delay p99, ms | 115; 121 | 114; 120 | 129; 116; 120; ∞ | 118; 112; 147 |
| Clock error bound, ms | 3.9; 4.0 | 3.8; 3.5 | 3.9; 3.8; 4.3; 9.0 | 4.7; 4.5; 5.0 |
| Commit p50, ms | 7.3; 8.4 | 8.5; 10 | 8.5; 8.8; 8.7; 7.8 | 9.3; 8.8; 9.6 |
| Commit p99, ms | **16**; **20** | 368; 344 | 21; 28; 20; 17 | **19**; **19**; **37** |
| Elections | 1; 1 | 0; 0 | 0; 0; 0; 0 | 1; 1; 1 |
| Changes resume after the fault, ms | 642; 637 | | 44; 36; 42; 17 | 710; 675; 696 |
| Busiest replica, cores | 0.83; 0.75 | 1.06; 1.06 | 1.00; 1.02; 1.00; 1.02 | 0.83; 0.73; 0.79 |
| Largest replica, MiB | 182; 190 | 213; 208 | 412; 448; 362; 352 | 192; 200; 191 |

- **Seed 923 of `fleet-replica-loss` failed**, and was not repeated. One host stalled 11 times outside the scenario, for 0.3 to 1.1 s each,
  [probably on its machine's page faults](many-machines.md#the-runs-of-013). That began 7 s before the first replica fault. If it
  counts as a failed host, no frame was missed. Its client also read three frames after 514 to 518 ms, which breaks P2 either way.
- With seed 923 of `fleet-media`, injected stalls of 25 to 100 ms took a third or a half of the CPU time of six publishers' machines.
  Nothing was shed.
- Commit p99 misses its goal of 15 ms. A commit needs two or three round trips of 2 to 3 ms through the tunnels, and a sync.
  Without tunnels it is [6 to 10 ms](#on-one-machine). In `fleet-surges`, 150 scene changes arrive at once.
- In `fleet-replica-loss`, the replicas' memory includes their emulated disks.

**On 1,000 machines, the only run broke P3 and the 2 s gate on 4 subscriptions.** It used the earlier commit `b036f3e` and one-core
machines 24 ms apart. Of 4,000 hosts, 993 carried media, and 25 relays hung. A publisher that lost a third of its CPU time to the
hypervisor lowered its uplink estimate and was shed, which froze its subscribers for up to 3.4 s. In all, 4,699 of 34.3 million frames
were missed. Video p99 was 138 ms with a clock error bound of 13 ms, commit p99 was 150 ms, and changes resumed after 1,125 ms.
**The fix has not carried media on more than 100 machines.** [The journal](many-machines.md) lists the other runs, void
ones included.

### One session on 40 machines

In `examples/scenarios/repeated-failures.toml`, 40 hosts carry the reference load for 280 s, and the relay with the most dependents
hangs 11 times. The last hang comes while all directors are down after a power loss that drops unsynced writes. This is one run with
seed 921, on the commit and the 47 machines above.

| | Result |
|---|---|
| P1 to P8, and the gates | held |
| Missed frames | **164** of 8,331,371 |
| Longest freeze; delivery gap, ms | 200; **280** |
| Delay p50 of audio; video; keyframes, ms | 28; 46; 78 |
| Delay p99 of audio; video; keyframes, ms | 59; 113; 153 |
| Clock error bound, ms | 4.5 |
| Changes resume after the directors restart, ms | 627 |
| Wire bytes per payload byte | 1.092 |
| Busiest second of any uplink | 92% |

The first nine hangs cost no frame, and the ten longest freezes came over 10 s after a hang. Eight are at one host whose links briefly fell
silent. Two are new subscriptions whose publisher received the change 1.1 s after the restarted directors had saved it.

### On one machine

`trackmesh lab run SCENARIO --seed SEED` at commit `722a528`, on an otherwise idle machine with 32 cores and one disk.
Cells list seeds from 921. Every run kept all promises, met its gates and missed no frame.

| | `fleet` | `fleet-headroom` | `large-session` |
|---|---|---|---|
| Hosts; with media | 4,000; 40 | 25,000; 25 | 100; 100, with 3 directors |
| Commit p50, ms | 3.6; 4.3 | 9.9; 7.8 | 5.4 |
| Commit p99, ms | 6.3; 10 | **51**; **58** | 10 |
| Change to routes, p99, ms | 14; 20 | 77; 104 | |
| Changes resume after the fault, ms | 610; 597 | | |
| Video delay p99, ms | 121; 124 | 120; 126 | 136 |
| Busiest replica, cores | **1.06**; **1.15** | 3.7; 3.7 | 0.07 |
| Largest replica, MiB | 268; 262 | 992; 847 | 56 |

- The leader misses its goal of one core here, and meets it on its own machine. [No part of its work dominates](director-scaling.md).
- In `fleet-headroom`, the directors share their cores and disk with each other and with all hosts. Two more runs of the same seeds, at a
  high priority beside other load, had a commit p99 of 40 and 38 ms.
- The 3,164 planner runs of `fleet` with seed 924 took 1.2 ms at the median and 3.6 ms at p99. The leader logs each with
  `TRACKMESH_LOG=trackmesh_director::driver::leader_task=debug`.

With five 8-core directors on their own machines, 25,000 hosts without media had a commit p99 of 34 and 29 ms, within the goal of 50.
The leader took 3.4 cores and up to 693 MiB. Those two runs used commit `2a21bc8` and 32 machines, without added delay or an MTU of 1,500.

![Leader CPU, memory and latency against hosts and session size](fleet-cost.svg)

Each point is one run of `722a528` on one machine, for 8 s without media. With 60,000 hosts, the first session was still incomplete after 60 s.
The [data](fleet-cost.csv) come from:

```sh
scripts/measure-fleet --duration 8s 40x25 160x25 400x25 1000x25 1600x25 2400x25 400x10 40x100 16x250
```

### Floods, surges and long runs

No host carried media in these runs. The director is that of `1eaefa3`, and in the run of 60 minutes that of `b3d58f2`.

**Floods.** In `scripts/measure-director 0 2 99 20000`, a session of 40 hosts submits changes on 160 connections, beside 4,050 hosts
in 150 sessions. Cells give the other sessions' commit p99 in ms, one figure per run.

| Operations per change | No flood | 2 | 99 | 20,000 |
|---|---|---|---|---|
| Seven machines: five 8-core directors, the flood, and the other sessions | 15 | 18 | 18 | 19 |
| One 8-core machine, the flood's client and hosts at `--idle-priority` | 17; 13 | 19; 17 | 15; 15 | 14; 18 |
| One 8-core machine, where they compete with the directors for CPU time | 19; 13 | 37; 22 | 27; 24 | 27; 15 |

**Simultaneous joins.** In one run, 40,000 hosts on eight machines joined five 8-core directors within 30 s, without an election.
Sharing one 8-core machine with the directors, the same hosts do not manage to connect; the group keeps its leader.

**Long runs.** `scripts/measure-director --hosts 2 --duration 60m 0` ran on one 8-core machine, without an election. Commit p50 was
4.0 ms and p99 11 ms.

| MiB | 10 min | 20 min | 30 min | 40 min | 50 min | 60 min | Peak |
|---|---|---|---|---|---|---|---|
| Leader RSS | 261 | 333 | 337 | 342 | 343 | 348 | 359 |
| Largest follower RSS | 244 | 312 | 321 | 328 | 322 | 332 | 337 |
| Data directory | 213 | 358 | 358 | 358 | 358 | 358 | 358 |

The histories are full after about 20 minutes; RSS then drifts by about 0.3 MiB a minute.

**Snapshots.** In one run during the development of 0.1.3, sending a snapshot of 118 MiB did not raise an otherwise idle leader's RSS.
The empty follower was ready 1.6 s after its restart.

## Other waits

Median (maximum) of 5 runs in milliseconds, from starting a command to its exit, with `scripts/measure-waits` on the same loaded
machine. Three directors and all hosts are processes on loopback, so add the network's round trips. The manifest of 100 hosts
has 400 tracks, about 2,100 subscriptions and 4 scenes of that size; each `apply` and `take` replaces most subscriptions.
`edit mask` and `edit clear` wait for the verdict. Only the last row has media, on one track.

| Wait | 4 hosts | 100 hosts |
|---|---|---|
| `manifest diff` | 11 (16) | 37 (53) |
| `manifest apply --dry-run` | 14 (22) | 101 (108) |
| `manifest apply` | 16 (20) | 102 (126) |
| `manifest take --dry-run` | 10 (14) | 65 (84) |
| `manifest take` | 13 (15) | 21 (29) |
| `manifest unsubscribe` | 11 (20) | 23 (30) |
| `manifest subscribe` | 12 (14) | 20 (28) |
| `edit mask` | 15 (20) | 23 (26) |
| `edit show` | 12 (13) | 11 (13) |
| `edit clear` | 17 (20) | 19 (25) |
| `edit list` | 10 (11) | 13 (14) |
| `manifest show` | 10 (11) | 27 (35) |
| `manifest export` | 10 (11) | 22 (36) |
| `manifest history` | 12 (16) | 24 (36) |
| `status` | 10 (13) | 25 (30) |
| `session list` | 9 (11) | 11 (12) |
| `session tokens list` | 8 (15) | 9 (14) |
| `session tokens create` | 12 (20) | 12 (14) |
| `session tokens revoke` | 12 (13) | 14 (19) |
| `session create` | 10 (12) | 12 (16) |
| `session end` | 11 (16) | 13 (17) |
| `session invite` | 11 (12) | 13 (18) |
| `session uninvite` | 11 (17) | 13 (14) |
| Start of `trackmesh host` to its first frame | 96 (101) | 178 (198) |

## CPU and memory

`steady` with 40 host processes for 15 s at commit `722a528`, on an otherwise idle 32-core AMD EPYC virtual machine. Each
figure is the median and range of seeds 922 to 924, with the systems run in turn. A host receives 15.6 Mbps, so 5 CPU seconds per
gigabit are 8% of one core.

| System | CPU s per gigabit | Wire bytes per payload byte | Largest RSS, MiB |
|---|---|---|---|
| trackmesh | 5.0 (4.8-5.4) | 1.092 (1.092-1.093) | 24 (22-24) |
| Roofline: bare encrypted UDP | 5.0 (4.9-5.1) | 1.085 (1.083-1.088) | 8.6 (8.5-8.8) |
| The same, read every 2 ms | 3.5 (3.4-3.5) | 1.084 (1.082-1.085) | 8.7 (8.6-8.8) |
| moq-relay and its clients | 18.1 (17.4-18.4) | 1.275 (1.270-1.280) | 342 (340-353) |
| iroh-gossip | 25.4 (24.4-25.9) | 1.324 (1.311-1.388) | 66 (56-104) |

trackmesh uses 0.28 times the CPU of moq-relay, as much as bare UDP, and 1.43 times that of bare
UDP with trackmesh's own batching.

- Every measured host process serves the frame WebSockets. Frame generation, checksums and the network
  emulator run in another process and are not counted, nor are the directors.
- The roofline has the same cipher, datagram size and segmentation offload. It forwards along
  precomputed trees without pacing, heartbeats or retransmission, so it misses about 2% of the frames.
- On loopback a sender also pays for the kernel's receive path. Physical network cards were not measured.
- A host that receives over 500 datagrams a second reads them every 2 ms, which adds 1 ms to the mean
  delay of a hop. On Windows it always wakes for each datagram.

## Other systems

All systems get the same frames, subscription changes, 25 Mbps caps, delays and loss from the lab, and
the same checker scores them. Machine, seeds and duration are those of [CPU and memory](#cpu-and-memory).
Times are milliseconds; ∞ means that over 1% of the frames had not arrived when the run ended.

| `steady` | On time | Video p50 | Audio p99 | Video p99 | Keyframe p99 |
|---|---|---|---|---|---|
| trackmesh | 100% | 56 (53-57) | **61** (60-62) | 125 (125-126) | 161 (160-167) |
| moq-relay 0.17.10 | 100% | 57 (54-62) | 84 (81-91) | **91** (86-95) | **141** (134-145) |
| iroh-gossip 0.101.0 | 86% (86-87) | 106 (90-141) | ∞ (867-∞) | ∞ | ∞ |

In `relay-failure`, the process that sends most is stopped with SIGSTOP.

| `relay-failure` | On time | Longest freeze | Video p99 |
|---|---|---|---|
| trackmesh | **100%** | **0** | 123 (119-124) |
| moq-relay, with a standby | 90% (90-91) | 1,900 (1,900-2,167) | ∞ |
| iroh-gossip | 89% (81-89) | The whole run, as without a fault | ∞ |

**Where the others win.** moq-relay has the lower video and keyframe p99, because each frame crosses one
capped uplink instead of several. Its hosts upload only their own tracks, so their uplinks do not limit
their subscriptions. It needs a server that sends over 600 Mbps per session. iroh-gossip needs neither a
server nor a director, but its trees ignore uplink capacity.

| System | Settings |
|---|---|
| Both | QUIC idle timeout 1 s, keep-alive 250 ms. Hosts learn each subscription change without delay, and a frame counts even if it arrives out of order. They get no edit commands or keyframe requests. |
| moq-relay | Relay and standby with 10 Gbps uplinks at the most central site; BBR, MTU discovery, groups of 30 frames, connect timeout 500 ms |
| iroh-gossip | One topic per track; CUBIC, 3 neighbors, graft timeout 250 ms: the best of [13 settings](other-systems.md) |

The emulator's lateness at p99 was up to 3.1 ms with iroh-gossip, 1.3 ms with moq-relay and 0.7 ms with trackmesh, so delays
may be overstated by that much. The runs of iroh-gossip also lost 6 to 52 CPU seconds to the hypervisor, and those of moq-relay up to 7.
With seeds 902 to 904 on another machine, iroh-gossip had 93 to 94% on time.

The comparison needs Linux with user namespaces, `ip` and `nft`:

```sh
cargo build --release
cargo build --release --manifest-path benchmarks/Cargo.toml
cargo install moq-relay@0.17.10 --no-default-features --features noq
export PATH=$PWD/target/release:$PWD/benchmarks/target/release:$PATH
for seed in 902 903 904; do benchmarks/compare /tmp/steady steady $seed; done
benchmarks/summarize /tmp/steady/*.json
```

## Simulator and fault campaign

**Speed.** `lab run steady --engine sim` plays 34 s of 40 hosts in 12 CPU-s, checks included. That is one run of commit `2a21bc8`.

**Agreement with real processes.** Each cell is simulator / processes, in ms: the medians for the seeds of
[the process runs](#built-in-scenarios).

| Scenario | Audio p50 | Audio p99 | Video p50 | Video p99 | Keyframe p99 | Freeze |
|---|---|---|---|---|---|---|
| `relay-failure` | 26 / 28 | 56 / 59 | 49 / 54 | 119 / 125 | 161 / 162 | 0 / 0 |
| `steady` | 26 / 29 | 56 / 60 | 49 / 55 | 122 / 127 | 161 / 162 | 0 / 0 |
| `stampede` | 26 / 29 | 57 / 59 | 49 / 53 | 116 / 122 | 158 / 162 | 0 / 0 |
| `version-skew` | 27 / 31 | 60 / 66 | 49 / 52 | 128 / 134 | 167 / 172 | 0 / 0 |
| `late-edits` | 26 / 29 | 56 / 62 | 50 / 55 | 116 / 127 | 155 / 167 | 0 / 0 |
| `director-outage` | 26 / 29 | 57 / 60 | 50 / 54 | 124 / 124 | 172 / 166 | 0 / 0 |
| `global` | 62 / 65 | 141 / 145 | 100 / 103 | 193 / 204 | 236 / 240 | 0 / 33 |
| `lossy` | 27 / 31 | 82 / 82 | 57 / 62 | 159 / 162 | 200 / 197 | 0 / 0 |
| `heavy` | 27 / 31 | 60 / 67 | 66 / 74 | 183 / 199 | 233 / 242 | 0 / 0 |
| `overload` | 30 / 34 | 66 / 76 | 75 / 79 | 236 / 241 | 272 / 263 | 33 / 33 |

The simulator's delays are 86% to 104% of those of processes. It has no CPU time, no 2 ms batching, no local WebSocket and no emulator.
The freezes that differ are a few frames long and vary as much between the seeds of one engine.

**[Campaign](../docs/testing.md#fault-campaign).** At commit `4f22c62`, 3 schedules of `lab campaign --first-seed 52000000 --count 3000` fail.
The run covers 12.7 simulated hours.

| Schedules | Failure |
|---:|---|
| 2 | A track with 2,000 edits froze for 800 and 1,100 ms after a restart, against a gate of 500 ms |
| 1 | A subscription froze for 4.4 s after a link cut during a director outage, because all its other suppliers were full (P5) |

**[Populations](../docs/populations.md).** At commit `be19d43`, none of the 560 runs of `lab population` fails. One of its 190 metrics is worse than with
0.2.0: `returning-relay` sends about 5% more bytes, which is the cost of a fix for freezes ([details](population-gate.md#the-full-gate-on-021)).

**Memory.** At commit `326f4a3`, the median live heap of 4 host cores and 3 replicas stayed between 2.21 and 2.25 MB from hour 2 to
hour 8, with a change and an edit each second and a fault every 20 s.

## The reference load before the second audio path

`trackmesh lab run relay-failure` on processes, with opaque frames and seeds 1201 to 1203, alternating with 0.2.2. No run missed a frame.
[The second audio path](audio-second-path.md) has since added about 5% of wire bytes and up to 9 ms of video delay at p99.

| | With renditions | 0.2.2 |
|---|---|---|
| Video delay p99, ms | 127; 125; 118 | 131; 124; 117 |
| CPU s per gigabit | 6.2; 5.5; 5.2 | 6.2; 5.9; 5.4 |
| Commit p99, ms | 9.2; 7.1; 7.4 | 6.7; 8.2; 7.3 |
