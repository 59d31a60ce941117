# Every low estimate ends

## Problem

Testers (models) found four short disturbances after which a track stayed shed for 20 s to minutes. Each rule that protects a slow uplink from probes could also stop the probes for good.

## The restrictions

Times run from the end of the disturbance to the next probe. The climb after it takes 1 to 2 s.

| Restriction | Longest time before | Now |
|---|---|---|
| CPU cap | Without end, above a busy share of 0.2 | 1.5 s below a share of 0.6; never below twice the own tracks |
| Uplink that has fallen by 23% | About 11 s | 3 s |
| Uplink that has fallen less | 30 s if idle, and about 3 s if busy | Half the age of the estimate, at most 14 s |
| Uplink lowered by the interface counters | 30 s | 0.3 s after the usual rate has fallen by a fifth of the estimate, and else 14 s |
| No probe after a stall, beside a broadcast | Without end | 1 s if fallen, and else 7 s |
| Probes only at 1.3 times a suspected token bucket | Without end | Every second probe runs at 1.1 times, at least every 10 s |
| A lossy receiver spoils every probe | While its loss lasts | None |
| Downlink estimate | 1.5 s for each step; over 20 s in all from a false 0.3 Mbps | The same steps. Stalls no longer cause such an estimate |
| Downlink reserve; drain of the uplink | Until the queue is empty | The same |
| Random loss and base delay | They decay within 0.6 s | The same |
| The limit of `--broadcast-bitrate` | For the life of the process | The same. It is a setting, measured once |

A downlink estimate is withdrawn only at 1.25 times the sources of all subscriptions. Below that it sheds nothing that fits, but its host relays no other tracks.

## Options

| Rule | Result |
|---|---|
| A restriction expires after 1 s, doubling up to 16 s, and the last good value returns | Not built. A step from 5 to 20 Mbps queues 300 ms before any feedback, which the broadcast's gate forbids |
| **The estimate stays, but no rule may delay the next probe beyond a bound** | Chosen. One function selects the interval |
| The interval doubles with each failed probe | The quick retries of a search used up the short intervals: 16 to 19 s on 3 of 480 seeds |
| An idle host always waits 14 s | Six of 80 wired seeds took 12 to 17 s, against at most 6 s with half the age |
| Busy hosts probe at their padding budget, as before | `real-show-small` sends 1.330 instead of 1.308 wire bytes for each payload byte, and recovery is no faster |
| A downlink that loses without a queue is a token bucket at once | The policer's test fails on 3 instead of 15 of 80 seeds, but a shallow queue with random loss on 28 instead of 3 of 30 |

## Results

`estimate_returns_within_20_s_after_random_disturbances`, seeds 300 to 379, with the rules switched off and on in one binary:

| Uplink | Over 20 s | Over 3 s |
|---|---|---|
| Wired | 7, then 0 | 15, then 10 |
| Wired, with a broadcast | 1, then 0 | 12, then 5 |
| Stalling Wi-Fi, with a broadcast | 9, then 0 | 10, then 7 |
| One lossy receiver | 31, then 0 | 36, then 4 |

These seeds guided the rules. On the fresh seeds 500 to 579, none of 320 runs took over 11 s, and 26 over 3 s. **The goal of 3 s is missed** because padding may take 5.5% of the estimate:
a failed probe of an idle host is followed by up to 3 s without one.

Means before and after, in the simulator. The second figure of `real-show-small` includes other changes of that day. The other rows used a prototype with switches, on 5 of the 6 earlier seeds.

| Scenario | Broadcast rate share | Steady | Decodable freeze, ms | Full quality |
|---|---|---|---|---|
| `real-show`, 6 seeds | 0.989, 0.991 | 0.989, 0.992 | 0, 0 | 0.998, 0.998 |
| `real-show-wifi`, 6 seeds | 0.869, 0.869 | 0.869, 0.869 | 1,489, 1,180 | 0.936, 0.925 |
| `bufferbloat`, 6 seeds | 0.965, 0.953 | 0.988, 0.987 | 150, 87 | 0.996, 0.997 |
| `real-show-small`, 40 seeds | 0.933, 0.931 | 0.939, 0.938 | 643, 603 | 0.953, 0.962 |

The transport's stored failure rates were older than the estimator. Unchanged code failed one test on 27 of 120 runs, against none stored, so any reshuffle could have failed it. They are measured anew.

## Dips behind a long queue

**Two of 20 uplinks fall to a fifth behind 1 s.** The drain was sized at the decrease, when the queue was 90 ms. It then grew to 600 ms, and 330 ms stayed for 1.5 s. Means of 10 seeds:

| Variant | Decodable freeze, ms | Worst | Missed frames |
|---|--:|--:|--:|
| Before | 3,083 | 4,767 | 1,034 |
| The drain follows the growing queue | 3,297 | 4,300 | 1,205 |
| And withholds 85% above 200 ms | 3,307 | 4,600 | 933 |
| **And a long queue rules out jitter as its cause** | **2,427** | **3,100** | **753** |
| And first copies may use 97% of an unconfirmed estimate; not adopted | 2,520 | 3,100 | 693 |

My guess that the drain alone would help was wrong: its steep end read as jitter, which restored 25 Mbps. Freezing the noise during a long queue changed nothing.

**Four of 40 downlinks fall to 10 Mbps behind 1 s.** Arriving packets show the queue of 200 ms ago, so a steep one is now extrapolated. On 6 seeds the decodable freeze fell from 2,550 to 1,417 ms (worst 2,067),
and missed frames from 711 to 41. Pausing streams at once instead of within 100 ms missed 14, with the same freeze, and was not adopted.

**Both miss their gates in the worst seed.** Their encoders ignore keyframe requests, so one lost frame freezes a picture for up to 2 s. An uplink's outage of about 0.9 s comes on top:
130 ms to the first feedback, in which 17 Mbps enter a link of 5, and the drain of that queue.

## The broadcast on a wired uplink

Failed probes are the whole cause of its worst 2 s. `real-show` with 16 hosts, means of 5 seeds:

| Variant | Broadcast rate share | Wire bytes |
|---|--:|--:|
| Default | 0.9923 | 1.332 |
| No interface counters, as on processes | 0.9865 | 1.329 |
| No probe after a failed one, unless the estimate has fallen; with or without counters | 0.9986 | 1.297 |
| A probe adds at most 10% of the uplink | 0.9936 | 1.339 |

The worst probes followed one that had passed narrowly, and had its squared gain. Once an estimate has met its ceiling, a probe beside a broadcast therefore adds at most 7.5% of the uplink.
With 40 hosts, seeds 1 to 10 then keep 0.9938 on average and at least 0.9923; seed 1 had 0.987. `peering-failure` keeps at least 0.994 on 3 seeds, and `gallery` 0.991 on 2, without a freeze.

The gate of 0.99 stays missed without counters: a host whose broadcast started late probes above a stale estimate. The third row would meet it, but a host that started during a disturbance would then stay low for good.
Only the director knows whether more uplink would serve anyone. **Not tried:** it tells the hosts, which otherwise do not probe; and a probe that rises over 1 s.

## The stored rates that rose

They rose because they were out of date. Failed runs of the transport before and after all these changes, on the same fresh seeds:

| Test | Runs | Before | After |
|---|--:|--:|--:|
| `only_a_lasting_decrease_is_confirmed` | 600 | 17 | 10 |
| `estimate_recovers_without_media` | 300 | 15 | 16 |
| `estimate_follows_the_capacity_despite_random_loss` | 270 | 10 | 5 |
| `low_limit_is_restored_only_after_the_bottleneck_ends` | 960 | 65 | 57 |

## Open

A tester (a model) put an uplink of 5 Mbps behind a token bucket of 500 kB. The estimate rose to 11 Mbps five times in 30 s, in both runs, and each time a picture froze for 2 s.
The earlier code did so twice in its one run, so the more frequent probes have probably made this worse. It is not traced.
