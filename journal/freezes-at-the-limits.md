# Freezes at the limits

The sum of the changes to [announcements](signaling-budget.md), [queues and leases](standing-queues.md), [keyframe requests](keyframe-requests.md), [stalling hosts](stalling-hosts.md),
[jitter](jitter-and-repair.md), [estimates](estimate-expiry.md) and [other restrictions](restriction-expiry.md). Those entries give each change's own gain. [The peak load](peak-stalls.md) has its own.

## Simulator

*Before* is 0.3.0 (83d05d29), and *after* is 35bef538, which precedes the smaller probes that raise the broadcast's share in `real-show` to 0.992 or more.
Seeds start at 20001, and nothing was tuned on them. A time limit cut some rows short, so their two sides may have different seeds.
Freezes are the longest decodable ones in ms, and pairs are before / after. "Half" is the gate of half the earlier freeze. "Passed" includes the scenario's own gates.
A rolling setup gives its number of hosts their layouts in turn, at its interval in ms. The rows from `downlink-dip` to `uplink-dip` are stress cases without a stage, whose encoders ignore keyframe requests.

| Scenario | Runs | Before: median | Worst | After: median | Worst three | Freeze gate | Passed | Lowest broadcast share | Lowest full quality |
|---|---|---|---|---|---|---|---|---|---|
| rolling 40 50 | 21 / 21 | 500 | 767 | 0 | 0, 0, 0 | 500: met | 11 / 21 | .992 / .987 | .963 / .999 |
| rolling 80 40 | 21 / 21 | 2100 | 2333 | 0 | 0, 0, 0 | 500: met | 0 / 21 | .991 / .983 | .886 / .998 |
| rolling 100 40 | 21 / 21 | 2833 | 3500 | 0 | 0, 0, 0 | 500: met | 0 / 21 | .989 / .983 | .825 / .996 |
| gallery | 21 / 21 | 533 | 3667 | 0 | 300, 267, 267 | 500: met | 5 / 20 | .985 / .989 | .976 / .999 |
| version-skew | 14 / 19 | 0 | 11233 | 0 | 0, 0, 0 | 500: met | 0 / 0 |  |  |
| real-show | 21 / 21 | 0 | 0 | 0 | 0, 0, 0 | 500: met | 15 / 15 | .983 / .986 | .997 / .997 |
| real-show-small | 21 / 21 | 500 | 1233 | 533 | 1200, 1033, 1000 | 2000: met | 3 / 2 | .899 / .859 | .781 / .861 |
| regional-outage | 16 / 21 | 550 | 1367 | 467 | 600, 600, 600 | 500: **missed** in 7 | 3 / 6 | .985 / .976 | .993 / .991 |
| one-track-to-250-hosts | 3 / 3 | 6000 | 7033 | 4000 | 4167, 4000, 2000 | 2000: **missed** in 2 | 2 / 3 |  |  |
| real-show-wifi | 21 / 21 | 1233 | 3033 | 1300 | 4300, 2567, 2267 | Half: median **missed**, worst **missed** | 0 / 0 | .764 / .836 | .881 / .903 |
| downlink-dip-with-long-queue | 21 / 21 | 2467 | 3433 | 2000 | 2467, 2367, 2333 | Half: median **missed**, worst **missed** | 20 / 21 |  |  |
| heavy-jitter-on-one-host | 21 / 21 | 2567 | 6000 | 2067 | 5833, 5167, 3933 | Half: median **missed**, worst **missed** | 21 / 21 |  |  |
| intercontinental-at-3-mbps | 21 / 21 | 2300 | 5367 | 2000 | 6000, 4267, 4033 | Half: median **missed**, worst **missed** | 21 / 21 |  |  |
| majority-of-hosts-is-cut-off | 21 / 21 | 1667 | 2167 | 1633 | 2167, 2100, 2000 | Half: median **missed**, worst **missed** | 21 / 21 |  |  |
| peering-failure-with-relay-nodes | 21 / 21 | 3700 | 4067 | 2333 | 2433, 2400, 2400 | Half: median **missed**, worst **missed** | 19 / 21 |  |  |
| peering-failure.toml | 21 / 21 | 9567 | 10033 | 2867 | 5333, 3667, 3400 | Half: median met, worst **missed** | 0 / 18 |  |  |
| stalls-on-a-quarter-of-the-hosts | 21 / 21 | 7567 | 9633 | 2367 | 4133, 4000, 3967 | Half: median met, worst met | 13 / 21 |  |  |
| uplink-dip-with-long-queue | 21 / 21 | 3733 | 6800 | 2600 | 3433, 3167, 3067 | Half: median **missed**, worst **missed** | 14 / 21 |  |  |
| real-show-global | 6 / 6 | 516 | 533 | 316 | 400, 367, 333 |  | 1 / 3 | .983 / .980 | .994 / .995 |
| stalls | 6 / 9 | 1984 | 4300 | 1400 | 2300, 2000, 1667 |  | 6 / 9 |  |  |
| lossy | 6 / 9 | 0 | 1867 | 0 | 1733, 0, 0 |  | 6 / 9 |  |  |
| peering-failure (built in) | 6 / 9 | 1100 | 1233 | 733 | 900, 833, 800 |  | 6 / 6 | .990 / .975 | .990 / .989 |
| bufferbloat | 6 / 4 | 0 | 0 | 0 | 0, 0, 0 |  | 1 / 2 | .964 / .954 | .997 / .991 |
| uneven-uplinks | 6 / 8 | 2400 | 4700 | 2083 | 2167, 2167, 2133 |  | 6 / 8 |  |  |
| shared-uplink | 1 / 0 | 9333 | 9333 | not measured |  |  | 0 / - | .987 / - |  |

`real-show` sends 1.35 bytes for each payload byte instead of 1.38. The goal is 1.25.

## Real processes

0.3.0 (*old*) alternated with f047ddd0 (*new*) on 32 idle cores, with seeds from 21001. A time limit left two runs of the new build instead of three, and one on Wi-Fi.

| Metric | real-show, old | new | rolling 80 40, old | new | gallery, old | new | real-show-wifi, old | new |
|---|---|---|---|---|---|---|---|---|
| Decodable freeze, ms | 0, 0, 0 | 0, 0 | 2200, 2333, 2300 | 0, 0 | 0, 400, 2267 | 0, 133 | 1833, 2267 | 2400 |
| Missed frames | 0, 0, 0 | 0, 0 | 3079, 3173, 2982 | 0, 0 | 0, 5, 1935 | 0, 7 | 705, 950 | 348 |
| Shed | 0, 0, 0 | 0, 0 | 0, 0, 0 | 0, 0 | 0, 0, 0 | 0, 0 | 0, 0 | 0 |
| Full quality | .998, .997, .997 | .998, .997 | .893, .889, .897 | .999, 1 | 1, 1, .988 | 1, 1 | .929, .918 | .938 |
| First picture p99, ms | 231, 229, 229 | 228, 230 | 1568, 1418, 1022 | 266, 258 | 1153, 870, 1087 | 1027, 811 | 406, 365 | 332 |
| Video p99, ms | 107, 110, 116 | 107, 109 | Never | 149, 154 | 201, 241, 371 | 170, 173 | 308, 306 | 289 |
| Broadcast share | .985, .984, .986 | .986, .987 | .991, .985, .991 | .990, .990 | .992, .992, .992 | .991, .992 | .787, .871 | .877 |
| Wire bytes per payload byte | 1.366, 1.367, 1.364 | 1.342, 1.346 | 1.405, 1.401, 1.416 | 1.370, 1.370 | 1.355, 1.352, 1.361 | 1.292, 1.284 | 1.437, 1.407 | 1.383 |
| CPU s/Gbit | 17.2, 16.2, 16.3 | 16.4, 16.9 | 20.1, 20.7, 20.6 | 21.2, 21.4 | 13.5, 12.4, 12.8 | 13.2, 12.3 | 16.8, 16.0 | 16.6 |
| Host RSS, MiB | 34.9, 35.1, 35.4 | 40.1, 39.9 | 35.4, 35.5, 35.2 | 40.1, 39.8 | 36.2, 36.5, 36.7 | 41.9, 41.3 | 35.0, 35.1 | 40.2 |
| Commit p99, ms | 12.6, 13.8, 13.9 | 11.4, 11.7 | 7.7, 8.1, 7.8 | 8.7, 8.2 | 39.7, 26.1, 34.5 | 31.7, 33.9 | 11.3, 12.2 | 12.0 |
| Passed | 0 of 3 | 0 of 2 | 0 of 3 | 2 of 2 | 0 of 3 | 0 of 2 | 0 of 2 | 0 of 1 |

Both builds miss three gates in every run: the broadcast's 99% in `real-show`, the first picture in `gallery`, and the broadcast on Wi-Fi.

## What stands in the way

| Miss | Cause, and its measurement |
|---|---|
| Stress cases | One missed frame costs a whole keyframe interval of 2 s, so a median near 2 s is one loss, and half of the earlier figure needs no loss at all. A dip behind a queue of 1 s always loses some |
| `real-show-wifi` is no better | One traced freeze began with a false decrease of an estimate, and stalls use up the [early keyframe request](keyframe-requests.md). Seed 20013 went from 1.2 to 4.3 s, and is untraced |
| `regional-outage` | The freezes over 500 ms are untraced. Most of those seen on other seeds began 2 s after the hosts returned |
| 250 hosts | A keyframe crosses 6.1 hops on average, and waits 178 ms in queues, on uplinks at 76% load |
| The broadcast on processes | Its interface counters never show the emulated broadcast, so [failed probes](estimate-expiry.md) cost it 1.3% |
| Wire bytes | Without second audio paths for the publisher's children they are 1.23, but audio p99.99 rises from 68 to 130 ms |

## Populations

Against bfac9c6d, 1 of 190 metrics is worse and 5 are better. On 150 fresh seeds, two are worse: audio p99 rises from 55 to 59 ms in `one-fast-uplink`, and from 67 to 72 ms in `loss-bursts`.
The likely cause is that second audio paths now pause behind 50 ms of video; it was not isolated. The stored results include that cost.

## The fault campaign

Of 10,000 schedules from seed 40000001, 8 fail on 58ef780b, and 5 of them break a promise. On 0.3.0, 36 of 10,000 failed.

| Seed | Failure | On bfac9c6d |
|---|---|---|
| 40001128, 40003308 | P5: freezes of 6.1 and 2.3 s. Untraced | The same |
| 40009360 | P5: a subscriber returns from a cut 130 ms after the directors pause, and one picture waits 4.7 s. Untraced | Passes |
| 40000590 | P6: 279 ms of excess traffic just after a director connection returns. Untraced | The same |
| 40006947 | P1: a new process [pauses before its first message](bugs/remaining-campaign-freezes.md#after-030), and exits | The same |
| 40001330, 40008886 | Freezes of 0.7 and 0.9 s, against gates of 0.5 | Pass |
| 40009610 | A host that drops media for 2 s stays in the plan. No frame is missed | Passes |

Another 6,668 schedules from seed 30000001 broke no promise, and 4 missed the gate of 500 ms. In an unfinished batch after them, seed 30007372 broke P5 with a freeze of 5.3 s.
