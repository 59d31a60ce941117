# Delivery gaps: queue order, targeted parity and earlier repair

## Problem

After `parity.md`, the longest gap of `relay-failure` still exceeded 200 ms on 4 of 20 seeds, and one seed of `global` froze for 300 ms.
The traces showed these causes:

| Cause | Example, ms | Answer |
|---|---|---|
| During a burst, every new frame with a longer path passes the copy for a near leaf | `queue 146 + path 22`, no loss | Short paths leave in order of arrival |
| A relay with four children ranks like a relay with one | `queue 73`, `queue 51`, `queue 20` | A keyframe's lead counts the copies below |
| A delayed delta frame loses a fragment on a long link | `queue 51`, then `retransmission 118` | Parity, decided at send time |
| A segment is lost with its first frame, and only media got speculative copies | The frame arrives after 150, the segment after 229 | Copies of control messages |
| The backup is on another continent, and gets no media from the failed relay | `path 137 + detection 98 + backfill 133` | Fast heartbeats to distant backups |

`lab explain` hid the fourth cause until it counted the wait for a segment.

## Method

Commit `5f2cde8` has most variants behind `TRACKMESH_EXPERIMENT_NAME`; they were measured on a base of `88b61d5`. Runs are simulated unless
stated. Counts are the distinct frames that ended a long gap, summed over the seeds. Counts under 50 differ by a third without any cause.

A wrong guess: that better parity would suffice. A model on five traces put nearly all the risk of a gap over 180 ms on delayed frames,
which 0.4% more datagrams would protect. With that parity, the longest gaps of six hard seeds were still 166 to 200 ms, many without any loss.

## Queue order

The reference load without loss, 5 s, seeds 605 to 616. Times are ms.

| Variant | Gaps over 140 | Mean longest gap | Video p99 | Keyframe p99 |
|---|---|---|---|---|
| Link delay and 35 ms a hop | 118 | 157 | 115 | 161 |
| Paths under 60 ms rank equally (`FLOOR=60`) | 49 | 149 | 116 | 161 |
| The same, and 15 ms for each keyframe copy below (`SERIAL=15`) | 29 | 142 | 116 | 161 |
| `FLOOR=80 SERIAL=15` | 16 | 139 | 118 | 161 |
| `HOP=15 SERIAL=15` | 43 | 144 | 116 | 158 |
| The path counts half (`WEIGHT=50 SERIAL=15`) | 36 | 148 | 117 | 159 |
| The same, and a frame after a late one yields (`RECENT=60`) | 24 | 137 | 118 | 159 |
| The path counts a quarter (`WEIGHT=25 SERIAL=15`) | 20 | 138 | 120 | 160 |

`FLOOR=70 HOP=25 SERIAL=15` stays. Added to it, `RECENT` raised video p99 of `heavy` from 199 to 209 ms, too close to its goal of 220.
Repairs for a hole or for lag get no lead: with the floor, they delayed the planned copies of a full uplink to 229 ms in a test.

## Parity

Parity was decided when a frame was queued, from the length of the whole queue. The transport now reports when the frame leaves, so
the decision uses its real delay, and is selective enough to cover delta frames. `relay-failure` with 0.3% loss and the new order, 12 s, seeds 605 to 616:

| Variant | Gaps over 170 ms | Over 185 ms | Video p99, ms | Wire |
|---|---|---|---|---|
| No parity | 75 | 24 | 127 | 1.097 |
| Parity from a round trip of 30 ms, behind a queue of up to 90 ms | 22 | 4 | 130 | 1.101 |
| **From 45 ms and a delay increase of 25 ms, behind up to 50 ms** | 30 | 5 | 128 | 1.100 |
| The bold row, but each overdue packet needs its own jitter margin (`FOLLOWERS=0`) | 31 | 7 | 128 | 1.100 |
| The bold row with earlier silence reports on long links (`FIRST=20 MID=10`) | 22 | 6 | 128 | 1.101 |
| The bold row with more keyframe parity (`KEY_GAP=110`) | 27 | 10 | 129 | 1.102 |

The bold row stays. The second row raised the wire bytes of short `global` runs to 1.172, against 1.154 without parity for delta frames.
The last three rows are within the noise.

## Repair

In `global` (12 s, six seeds that had missed frames), heartbeats to distant backups and a longer push (`WATCH=105 PUSH=300`) took missed
frames from 27 to 1, for 0.25% more wire bytes.

Two attempts failed. Such heartbeats within a continent (`WATCH_DIFFERENCE=28`), tried together with earlier reports and copies, raised
the gaps over 185 ms from 4 to 11. Backfill that passes everything (`BACKFILL=200`) gained no more than the noise.

Five later changes each answer a traced outlier, and were not measured alone. Each but the last has a test that fails without it.

- An orphan asks a backup with a round trip of 40 ms or more for two frames, 24 ms before it suspects its parent.
- A new promise of fast heartbeats is repeated every 4 ms, because the peer sends no silence report until one arrives.
- Overdue control messages get speculative copies.
- A segment is sent twice wherever its fragments are.
- Repeated NACKs cause three copies, however many the silence reports caused.

## Result and limit

Full runs from seed 601, `ed5d0c5` / `412da48`. The second also has other changes, and tuning used these seeds. Times are means in ms.

| Scenario | Seeds | Longest gap (worst) | Worst freeze | Missed frames, sum | Video p99 | Keyframe p99 | Wire |
|---|---|---|---|---|---|---|---|
| `relay-failure` | 20 | 187 (212) / 173 (198) | 0 / 0 | 0 / 0 | 115 / 118 | 160 / 159 | 1.092 / 1.094 |
| `global` | 20 | 298 (346) / 278 (314) | 300 / 140 | 51 / 14 | 191 / 194 | 240 / 234 | 1.155 / 1.166 |
| `heavy` | 6 | 260 (299) / 228 (247) | 0 / 0 | 0 / 0 | 186 / 191 | 237 / 237 | 1.090 / 1.095 |
| `lossy` | 6 | 358 (779) / 286 (313) | 467 / 33 | 82 / 3 | 152 / 157 | 196 / 197 | 1.119 / 1.122 |

On the unused seeds 641 to 652, `relay-failure` had gaps of 161 to 190 ms and **one of 207 ms**. On processes, seeds 801 to 803 had 161,
173 and 170 ms.

In the gap of 207 ms, the relay failed with a keyframe in its queue. Such a gap is one frame interval, the time in that queue, the
detection and the round trip to the backup. The backup was near, so it was not asked early. Fewer keyframe copies on one uplink would
shorten it. A single loss on the longest link still costs 160 to 185 ms.
