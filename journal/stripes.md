# Whole tracks against stripes

## Problem

A 3 Mbps keyframe takes 30 ms a copy at 25 Mbps, and 76 ms at 10 Mbps. An uplink holds only seven copies, or three, so each unused fraction
and each reserve is large. Stripes divide both: each of K trees carries a K-th of every frame.

## Method

Commit `5ead569` has the experiment. The lab declares each stripe as a track, so the real planner, host cores and transport carry it.
The stripes of a frame have the same capture time and size. The checker scores whole frames, each delivered with its last stripe, and a
subscription is shed if any stripe is. The planner counts the children of all stripes of a track in one burst.

```sh
TRACKMESH_EXPERIMENT_STRIPES=2 trackmesh lab run heavy --engine sim --duration 15s --seed 1
```

The runs used this experiment on top of `5ea0175` and the shorter retirement. No run has edit commands. `weak-publishers`
(`examples/scenarios`) is `lossy` with 5 video subscriptions of 3 Mbps.

## Results

Lists are seeds 1, 2 and 3; other cells are their means. CPU is the simulator's user time without the planner, on a loaded machine.
It includes the emulated network and the checker, and no system calls. Planner time is the median and p99 of a run with validation.

| Scenario | K | Video p99, ms | Keyframe p99, ms | Missed frames | Shed | Wire ratio | CPU, s | Planner, ms |
|---|---|---|---|---|---|---|---|---|
| `heavy` | 1 | 177, 183, 195 | 236, 239, 248 | 0, 0, 0 | 0, 0, 0 | 1.085 | 17 | 1.5 (8) |
| `heavy` | 2 | 171, 156, 169 | 211, 198, 210 | 0, 0, 0 | 0, 0, 0 | 1.089 | 20 | 2.7 (12) |
| `heavy` | 4 | 177, 171, 170 | 224, 210, 200 | 0, 0, 0 | 0, 0, 0 | 1.096 | 23 | 4.5 (18) |
| `global` | 1 | 180, 179, 173 | 256, 234, 230 | 5, 0, 0 | 0, 0, 0 | 1.125 | 17 | 1.8 (6) |
| `global` | 2 | 175, 179, 170 | 227, 239, 234 | 0, 0, 2 | 0, 0, 0 | 1.137 | 19 | 2.8 (10) |
| `global` | 4 | 190, 184, 179 | 234, 234, 263 | 6, 0, 0 | 0, 0, 0 | 1.164 | 23 | 4.8 (25) |
| `lossy` | 1 | 174, 164, 169 | 239, 212, 232 | 12, 10, 0 | 0, 0, 0 | 1.106 | 15 | 2.1 (7) |
| `lossy` | 2 | 174, 162, 161 | 219, 212, 191 | 0, 0, 0 | 0, 0, 0 | 1.115 | 19 | 3.9 (17) |
| `lossy` | 4 | 203, 182, 179 | 248, 223, 223 | 0, 0, 0 | 0, 0, 0 | 1.134 | 22 | 6.2 (29) |
| `weak-publishers` | 1 | 296, 194, 223 | 348, 253, 293 | 221, 1, 1 | 16, 21, 15 | 1.113 | 16 | 2.7 (10) |
| `weak-publishers` | 2 | 205, 197, 211 | 251, 260, 265 | 0, 1, 0 | 3, 12, 7 | 1.122 | 19 | 3.1 (9) |
| `weak-publishers` | 4 | 222, 212, 224 | 284, 265, 259 | 0, 0, 0 | 4, 6, 8 | 1.130 | 22 | 4.5 (15) |

- Two stripes lower the p99 of `heavy` by 10% for video and 14% for keyframes. With 1.5 Mbps tracks they change the video p99 by 2%.
- Four stripes have a higher video p99 than two in every run. A frame waits for the slowest of its paths, so it meets more queues and losses.
- Weak publishers gain most. A 10 Mbps uplink holds one copy of each track and its audio, but no reserve, so only one subscriber of each
  track was admitted. Half a copy of reserve does fit.

That last gain does not need stripes. A weak publisher now repairs with the copy of its failed child (`planner-search.md`), after which:

| Scenario | K | Video p99, ms | Keyframe p99, ms | Missed frames | Shed | Wire ratio | CPU, s | Planner, ms |
|---|---|---|---|---|---|---|---|---|
| `weak-publishers` | 1 | 309, 205, 301 | 382, 256, 295 | 101, 2, 332 | 0, 4, 7 | 1.112 | 18 | 2.4 (6) |
| `weak-publishers` | 2 | 246, 197, 212 | 257, 260, 269 | 2, 0, 2 | 4, 13, 9 | 1.125 | 18 | 2.7 (6) |

Whole tracks then shed less. Stripes still miss fewer frames when a relay's uplink collapses: whole tracks froze for up to 1.2 s there.

## Decision

Whole tracks stay. They meet the goals of `heavy`, and two stripes cost about a fifth more CPU time, 0.4% to 1.1% more wire bytes and up to twice the
planning time. A product version would also have to admit and shed all stripes of a subscription together, and to switch edit states and
renditions across them. If shows with 3 Mbps tracks on 10 Mbps uplinks become common, two stripes for those publishers are the option to build.
