# Delivery gaps: NACKs, speculative copies and parity

## Problem

The longest delivery gap of `relay-failure` was 235 ms in the median and 310 ms at worst, against a goal of 200 ms that none of 20 seeds
met. `steady` was no better. A run has about 900 loss bursts, and the gap is set by the unluckiest one. Following the frame that ended
each long gap, which `lab explain` now does, gave five causes:

| Cause | Example, ms | Answer |
|---|---|---|
| A publisher sends many copies of a keyframe | `queue 225 + path 12`, no loss | The planner prices bursts (`planner-search.md`) |
| A loss burst hides itself: a gap in the packet numbers appears only when the burst ends | audio, `retransmission 202 + path 39` | Silence reports |
| The NACK or the retransmission is lost too | `retransmission 233 + path 13` | Faster NACKs, copies of a retransmission |
| A keyframe that is already late loses a fragment on a long link | `queue 66`, then `retransmission 102 + path 46` | Parity |
| A route planned just before the failure names the failed host as a new parent | `detection 199 + backfill 30` | The backup probes that parent too |

The third cause was inferred from the NACK schedule, whose fifth attempt came after 180 ms. A wrong guess in `repair.md` was that only
redundancy on all long links could help. Faster loss detection gained more than parity did.

## Method

Commits `276eb39` and `f39f04b` have the variants behind `TRACKMESH_EXPERIMENT_NAME`. All runs are simulated. Maxima are noisy, so the
tables count the distinct frames that ended a long gap, summed over seeds 1 to 8 of `relay-failure --duration 15s` with five times its
loss (0.5%). Counts under 50 differ by a third without any cause.

## Loss detection

The first three rows ran before the planner priced bursts, with a provisional penalty on more than four children.

| Variant | Gaps over 170 ms | Over 200 ms | Wire bytes per payload byte |
|---|---|---|---|
| NACKs alone | 545 | 102 | 1.096 |
| Silence reports (`REPORT=105 MARGIN=12`) | 281 | 45 | 1.097 |
| The same, and NACKs every 6 ms (`NACK=60`) | 260 | 45 | 1.098 |
| **Base:** the same with the new planner | 170 | 24 | 1.098 |
| Base, and the first report 14 ms after a full datagram (`EARLY=14`) | 115 | 20 | 1.100 |
| Base, and retransmissions first (`LEAD=200`) | 168 | 19 | 1.098 |
| Base, and a burst adds at most 4 ms to the silence timeout (`STEP=4`) | 172 | 21 | 1.098 |
| Base, and the link delay counts twice in the scheduler (`LINK=2`) | 164 | 19 | 1.098 |
| Base, and a near backup is asked after 30 ms (`NEAR=30`) | 155 | 25 | 1.099 |
| **Combined:** base, `EARLY`, `LEAD`, `STEP` and two copies of a retransmission (`COPIES=2`) | 86 | 13 | 1.105 |

The combination stays. Only the reports and `EARLY` gain more than the noise by themselves; reports took the audio gaps over 170 ms from
183 to 4. `NACK`, `LEAD` and `STEP` each address a rare case and cost at most 0.1%. `COPIES` was not run alone. `NEAR`
multiplied the hole requests by seven for no gain, presumably because a near backup is usually behind the same long link.

The lab counts a burst in datagrams, so more datagrams end it sooner, and repeated copies profit from that. Where an outage lasts a fixed
time, they only make sure that the oldest message is among the first to arrive after it.

## Parity against NACKs

Fragment `index` belongs to group `index % 8`, and each group gets one XOR. Eight parity datagrams repair any single burst of eight, which
is all that a Reed-Solomon code of that size does for one burst, so no erasure-code crate is used. A burst is longer in 4% of the cases,
and NACKs then apply. The last fragment is shorter than the others and is sent twice instead, so parity needs no length field and fits a datagram.

Each cell is the combination without / with `PARITY=8 PARITY_RTT=60 PARITY_GAP=160 PARITY_DELAY=40`: 8 seeds of 15 s, 30 s in the first row.

| Scenario | Keyframe gaps over 170 ms after a loss | Mean longest gap, ms | Video p99, ms | Keyframe p99, ms | Missed frames | Wire |
|---|---|---|---|---|---|---|
| `relay-failure` | 18 / 5 | 186 / 185 | 114 / 115 | 160 / 160 | 0 / 0 | 1.091 / 1.093 |
| The same with 0.5% loss | 46 / 18 | 213 / 201 | 129 / 129 | 182 / 172 | 0 / 0 | 1.105 / 1.107 |
| `lossy` | 121 / 57 | 365 / 368 | 168 / 168 | 226 / 212 | 196 / 218 | 1.126 / 1.129 |
| `global` | 63 / 10 | 295 / 290 | 185 / 189 | 248 / 239 | 12 / 13 | 1.139 / 1.154 |
| `heavy` | 43 / 31 | 258 / 250 | 194 / 199 | 256 / 254 | 0 / 6 | 1.089 / 1.091 |

The first row ran without `LEAD`. Parity stays: it removes most late keyframes for 0.2% more bytes. It saves no missed frame, and in
`heavy` video p99 rose, so the final version is not sent behind a queue of over 90 ms. Delta frames get none. They have about
5 fragments, so parity for a mean burst of 3 would cost nearly as much as a second copy.

## What failed

Parity on every link with a round trip of 50 ms, at its frame's priority, raised video p99 from 129 to 134 ms and left the gaps over
200 ms at 27 against 24: it lengthens the burst that delays the other frames. The next table is commit `f39f04b`, 16 seeds with 0.3% loss.

| Variant | Gaps over 170 ms | Over 200 ms | Video p99, ms | Keyframe p99, ms |
|---|---|---|---|---|
| Unchanged | 61 | 5 | 122 | 166 |
| More parity (`PARITY_RTT=40 PARITY_GAP=140 PARITY_QUEUE=130`) | 69 | 9 | 123 | 162 |
| Earlier parity (`PARITY_DELAY=10`) | 67 | 7 | 122 | 167 |
| Small frames first (`SMALL=40`) | 121 | 13 | 121 | 175 |
| More and earlier parity (`PARITY_DELAY=15`), and `SMALL=25` | 65 | 9 | 122 | 168 |
| Long links first (`LINK=1`) | 72 | 6 | 124 | 168 |

Each moves long gaps between keyframes and delta frames. In `global`, second copies that also count 35 ms for each hop below the receiver
(`SUBTREE=35`) raised wire bytes from 1.139 to 1.166, and missed 14 frames against 12.

The first version stopped copies only while the latest delay sample showed a queue. A nearly full downlink queues only during keyframes, so
late packets drew copies that overloaded it: 12 hosts with 17.5 Mbps downlinks missed 921 to 7,242 frames on each of 4 seeds. Reports, copies
and parity now pause for 5 s after a queue of 30 ms. Of seeds 1 to 6, four then miss no frame; seeds 4 and 6 still shed, and seed 4 also failed with
NACKs alone. With every uplink of 16 hosts stalled 10% of the time, freezes are 3.7 to 5.4 s (3 seeds), against 1.1 to 3.9 s on an earlier
build with NACKs alone (4 seeds). On that build the combination froze for 3.4 to 6.8 s, and `NACK`, `LEAD` or `STEP`
alone for no longer than NACKs did, so we suspected reports and copies. Limiting backfill removed the cost (`congestion.md`).

## Result and limit

Full runs from seed 401; times are the mean (worst) in ms. Seeds 401 to 420 of `relay-failure` were traced during this work, which led to the backup's probe.

| Scenario | Seeds | Gap | Seeds within 200 ms | Missed frames: median (worst) | Video p99 | Wire |
|---|---|---|---|---|---|---|
| `relay-failure` | 20 | 185 (208) | 16 | 0 (0) | 115 (120) | 1.092 |
| `steady` | 16 | 186 (208) | 14 | 0 (0) | 115 (124) | 1.091 |
| `steady` without loss | 4 | 160 (165) | 4 | 0 (0) | 110 (115) | 1.088 |
| `heavy` | 16 | 265 (320) | 0 | 0 (2) | 186 (200) | 1.090 |
| `global` | 16 | 292 (388) | 0 | 0 (8) | 190 (203) | 1.160 |
| `lossy` | 16 | 335 (460) | 0 | 1 (43) | 157 (172) | 1.120 |

Only the first row includes the 5 s pause after congestion. The goal is still missed on some seeds.

A gap is one frame interval (33 ms), plus the queue that the frame met and its predecessor did not, plus detection (up to 14 ms within a frame,
44 ms for a whole frame), plus a round trip (up to 110 ms with jitter). On the longest link that leaves 15 to 55 ms for queues, and one
keyframe copy takes 15 ms. The remaining gaps over 200 ms that were traced are coincidences of two events: a loss on a long link behind
another track's keyframe, two loss bursts on one frame, or a failure while the relay had a queue of 100 ms.

Most of the frames that `global` missed in the traces were in transit when the relay failed, with the backup on another continent. Three
one-way delays plus 65 ms of detection exceed the deadline from 108 ms. Only a second copy into each continent would save them.

`delivery-gap.md` continues from here.
