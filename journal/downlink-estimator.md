# Downlink estimator

## Problem

The [independent check](independent-check.md) found a slow downlink that was reported after 4.5 s, and one that never was.
The [first detector](congestion.md#shedding-for-a-slow-downlink) recognized a bottleneck by its constant rate. Audio has a constant
rate on any link, so every rule required that most bytes came in packets of 1,000 bytes or more. Video at 120 kbps has almost none.
Such traffic also has no bursts that confirm an estimate, so the estimate expired, and each trial cost a second of every track.

## Options

| Option | Outcome |
|---|---|
| Remove the condition on packet size | Not built. Loss among sparse packets then reads as a bottleneck again (campaign seed 108679) |
| Restore one subscription at a time | Not built. One track can exceed the whole downlink, so a trial still costs audio |
| Request padding from peers (chosen) | It raises the receive rate under random loss, and displaces other traffic at a bottleneck, whatever the media is |

[wire-format.md](../docs/wire-format.md#capacity-estimates) has the rules. The planner now also counts signaling per link and
per subscription, which exceeds its 10% margin at low bitrates. The probes, that margin and the reserve were measured only together.

## Simulated cases

```sh
cargo test --release --lib slow_downlink_is_detected_in_sessions -- --ignored --nocapture   # seeds 1-300
```

A seed draws 3 to 40 hosts, 2 to 11 videos of 120 kbps to 2.5 Mbps, 2 to 22 audio tracks and a router queue of 10 to 600 ms.
One downlink carries 20 to 90% of its demand for 8 s. Missed frames count only subscriptions that the plan serves. Seeds 601-800 were
not used for tuning.

| | Before, seeds 1-240 | Now, 1-240 | Now, 601-800 |
|---|---:|---:|---:|
| Nothing shed in 8 s | 39 | 0 | 0 |
| Nothing shed in 2 s | 54 | 1 | 0 |
| Time to shed: median and 90th percentile, s | 0.86, never | 0.77, 0.94 | 0.78, 0.98 |
| Cases that miss audio after 2 s | 136 | 20 | 9 |
| Cases that miss audio after 3 s | 130 | 9 | 4 |
| Audio frames missed after 3 s | 82,156 | 209 | 313 |
| Restoration after the fault: median and maximum, s | 2.6, over 5 | 1.7, 2.8 | 1.6, 3.0 |

The one late case has 89% of its demand and a 300 ms queue, and misses no audio. Most remaining misses are on downlinks of about
2 Mbps or less with a queue of 300 or 600 ms, which stays full after the shedding. The worst missed audio for 7.6 s.

A second set applies loss of 5 to 40%, stalls, reordering, a cut or an uplink at a fifth, to one host or to all. With one faulty host, or
any fault but the last, no estimate decreased in 450 cases. In 3 cases in which all uplinks fell to a fifth at once, some did.

`slow-downlink` on seeds 601-604 misses about as many frames as before. Its longest freeze rose from 1.1 to 1.8 s, because a frame
that is missed when the reserve ends counts toward the earlier freeze. The median over seeds 601-612 is 1.0 s.

## Real processes

These are all runs of the independent check, with `PROMISES_EXTENDED=1 PROMISES_HOSTS=12`, on 32 cores with a load average of 25 to 90.

| Build | Seeds | Client stalls | `checkDownlinkShedding` | First shed, s | Other failed checks |
|---|---|---|---|---|---|
| Two drafts | 703, 711, 721, 722 | 24-184 | passed | 1.3-1.6; 4.1 in a slight overload | One frame at 505 and one at 512 ms |
| 9ae4bad | 1703, 1711, 731, 732 | 43-100 | passed | 1.0-1.3 | Seed 732: `checkLossRecovery`, `checkLosslessSteps`; not analyzed |
| Final | 703, 711 | 358, 366 | **failed**: nothing shed for the downlink | | `checkLateFrames`; seed 711 also `checkLossRecovery` and `checkUplinkLimit` |
| Final | 741, 742 | 3, 4 | passed | 0.9, 1.0 | None |

In the two failed runs, the host received only about 40% of the nominal video frames, also after the cap had ended. The starved client
probably published too little to reach the cap. That is an inference; the records were not kept.

## What failed

| Version | Result | Change |
|---|---|---|
| One probe confirms a bottleneck | 18 of 270 cases of the second set decreased an estimate, mostly when 40% loss or slow uplinks began on all hosts during the probe | Without a 30 ms queue, two probes must agree, and the other traffic must fall: 1 of 270. The 10th percentile of the time to shed rose from 0.47 to 0.71 s |
| Loss during a probe counts as an overload | Behind a 20 ms queue, each probe for an increase shed more video | Samples with padding are excluded |
| Liveness probes tolerate the downlink's queue | In 19 of the worst cases, audio frames missed after 3 s fell from 1,257 to 544, but the worst case lasted longer | Not kept, because it also delays the detection of failures |

## Detection before the overflow

The sections above describe 0.1.2. A loop of the check's step `limitDownlink` shed after more than 2 s in 10 of 72 steps.
The proxy's packet log of five of them showed the same cause. On a busy machine, the check's encoders send well under their declared
bitrates, so the traffic stayed near or below the cap. Queues of 20 to 70 ms formed and drained for seconds. Only a later burst
overflowed the queue, and detection then took its usual 0.6 to 1 s.

A short shared queue now starts a probe at the declared rate. The order of arrivals identifies a shared queue within a few packets.
That test replaced one for a constant rate over 200 ms, during which senders attributed the delay to their uplinks.

```sh
cargo test --release --lib sheds_on_300_seeds -- --ignored --nocapture   # the check's load at 55 to 95% of its frames
```

| Median, 90th percentile and maximum, s | 0.1.2 | 0.1.3 |
|---|---|---|
| Real processes: time to shed | 1.22, 2.56, 5.54 | 0.67, 0.76, 0.88 |
| Real processes: last missed audio frame | 1.10, 2.67, 7.93 | 0.57, 0.68, 0.73 |
| The command above: time to shed | | 0.54, 0.60, 0.65 |
| The command above: last missed audio frame | | 0.55, 0.71, 0.89 |

The real loops had 72 and 52 steps with 6 and 8 hosts, every second one after another fault. They shared four cores among three
clusters for 0.1.2 and two for 0.1.3, and read the status about every 130 ms. Three clusters of a draft gave 0.72, 0.84 and 1.18 s
to shed in their first 35 steps, and those of the next draft 0.71, 0.93 and 1.91 s in 60.

| Simulator | 0.1.2 | 0.1.3 |
|---|---|---|
| `slow-downlink`, seeds 601-609: median and longest freeze, s | 1.0, 1.8 | 0.8, 1.2 |
| 17.5 Mbps and a 300 ms queue at every host, no fault: seeds of 30 that fail | 1 | 0 |
| Other faults, up to 12 hosts: cases of 270 with a false estimate, all with every uplink at a fifth | 1 | 5 |

The columns also differ by the other changes of 0.1.3. With only the new probe disabled, 29 of 127 simulated cases of the check's load
shed later than 2 s or never. The 300 [cases above](#simulated-cases) gain little from it: the median time to shed falls from 0.77 to 0.74 s, and
37 instead of 34 miss audio after 2 s.

| Version | Result | Change |
|---|---|---|
| Any queue that grows during the probe confirms it; 100 kbps of padding per peer | Padding added twice the media's packet rate at a starved proxy, and 8 hosts made about 50 false estimates in 14 steps | The rate must be steady and the links' delays must agree; 400 kbps per peer. No false estimate in 42 steps |
| Padding is sized from the last 200 ms | That period included the idle start, so the probe overloaded 17.5 Mbps. With a reordering limit of 8 ms, 28 of 30 seeds failed | The last 100 ms, and 15 ms |
| Delay on most links starts a probe | Slow uplinks started 1,133 probes in the campaign's stored schedules | A shared queue is required: 107 |
| Loss after the padding has ended also confirms | 9 of 270 false estimates, and 8 instead of 0 of 180 with the check's load | Not kept |

**Open:** one of 44 steps of a draft took 2.0 s. It followed `overloadUplinks` and lost 60% from the start, so it depended on the probe for loss.
Such probes measured up to 1.25 times the earlier rate, which was their limit. They now also accept displaced traffic. That this was
the cause is an inference: 30 further steps after `overloadUplinks` took at most 0.92 s, and none needed the new condition.

Starved clients of the drafts also missed audio late in several steps. In those examined, the proxy dropped nothing at that time.

## Figures of this estimator

Before [one estimator](one-estimator.md) replaced it, a host with a slow downlink typically missed frames for 0.5 to 1 s, and below about 4 Mbps for up to 8 s.
Its subscriptions returned about 3 s after the capacity did. An uplink that was slower than its limit was planned to 84 to 91% of its capacity.
