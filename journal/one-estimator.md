# One estimator for uplinks and downlinks

## Problem

The [uplink](uplink-estimator.md) and [downlink](downlink-estimator.md) estimators had grown by one rule for each case. Neither could raise
a rate above a configured limit, so a host measured its uplink once and reserved 8 Mbps for a broadcast that takes 6.3.
`shared-uplink` delivered 86% of its video and `gallery` 91%. Jitter of 50 ms lowered an estimate of 25 Mbps to 0.6.

## Options

A separate model compared five designs on 57 cases. It had no stalls, reordering or relay trees.

| Design | Failed cases |
|---|--:|
| Delay control on each path, summed for the host | 16 |
| Short probes at 1.5 times the estimate, and a trial decrease for loss | 18 |
| The same tests, run by the director | 18 |
| **Bins of exit time, an allowance for noise, and probes for symptoms and capacity** | **7** |
| The same with packet trains instead of capacity probes | 11 |

The chosen design at first failed 34 of the transport's 129 tests, most of which encode cases of the old estimators.

## What the model had missed

| Observation | Change |
|---|---|
| Feedback every 25 ms would cost 22 kbps on each link | It stays at 100 ms. The four nearest peers are polled only during a probe or a queue |
| 2 ms of jitter reorders packets across feedback frames, which read as 3 to 5% loss | Each late packet cancels one later gap |
| A gain of 1.15 to 1.2 near the capacity left the broadcast 98.6% in its worst 2 s | The least gain is 1.1, and a probe stops at half the delay target |
| Each success reset the interval, so probes on Wi-Fi ran constantly: 1.67 wire bytes for each payload byte | The interval follows from a padding budget, and an idle host waits 30 s |
| During a stall, the packets that jitter delayed most arrive alone with a growing delay. One such window lowered 18 Mbps to 0.5 | A queue on a noisy uplink must last up to 420 ms, and the step is bounded by the growth above the noise. Missed frames on 12 Wi-Fi hosts fell from 945 to 108 with a first form of the duration rule |
| A token bucket passes every short probe | A repeated overload at one capacity makes probes up to 6 times longer |
| A symptom probe at the limit has no room for padding | A trial decrease makes room, and is undone if the loss stays |
| A loss of 75% passed as random, because its deviation was large | A loss above 50% is an overload |
| At 200 kbps a probe has ten packets, so a gain of 1.1 was below its resolution, and `track-added-again-1` never recovered | A probe adds at least 100 kbps |
| A black hole loses padding | Lost large packets postpone symptom probes while one is suspected |

## Interface counters

A host that sends little learns of a new broadcast only when one of its keyframes queues behind it. The machine's byte counters show
it within a second. They also count traffic in the LAN, such as NDI, so they never lower the estimate below the load or by more than half.
They also correct a measured capacity for TCP that has slowed down or is catching up. Their gain was not measured by itself.

## First results

This version was reverted, because it failed a dozen tests. Old and new on one intermediate revision, which is not kept, with no host option. Means of 2 simulator seeds, and of 5 for `real-show-small`, so small differences
are noise. *Broadcast* is its share in the worst 2 s.

| Scenario | Missed frames | Decodable freeze, ms | Full quality | Broadcast | Wire bytes per payload byte |
|---|---|---|---|---|---|
| `real-show` | 0, 0 | 0, 0 | 0.998, 0.998 | 0.998, 0.993 | 1.14, 1.17 |
| `gallery` | 109,344, **0** | 14,517, **0** | 0.917, 1 | 0.998, 0.989 | 1.17, 1.24 |
| `shared-uplink` | 44,996, **1,081** | 24,183, 5,467 | | 0.998, 0.988 | 1.11, 1.15 |
| `real-show-wifi` | 417, 547 | 1,367, 1,500 | 0.856, **0.951** | 0.904, 0.890 | 1.20, 1.26 |
| `real-show-small` | 133, 37 | 1,080, 687 | 0.876, **0.985** | 0.947, 0.908 | 1.14, 1.22 |
| `bufferbloat` | 0, 12 | 0, 617 | 0.998, 0.998 | 0.981, 0.964 | 1.14, 1.19 |
| Two uplinks fall to a fifth behind 1 s queues | 3,742, 1,548 | 4,667, 3,050 | | | 1.12, 1.11 |
| Downlinks dip behind long queues | 2,392, **under 1** | 3,067, 883 | | | 1.11, 1.10 |
| One of 10 hosts has 50 ms of jitter | 386, 66 | 4,083, 2,967 | | | 1.17, 1.16 |

`real-show` and `gallery` met all their gates; the other four built-in scenarios did not. An earlier revision ran 8 seeds of each population. One of 190 metrics
was worse: the wire bytes of `limit-too-high`, 1.14 and 1.17. Missed frames fell from 127 to 14 in `jitter`, and from 149 to 24 in `slow-downlinks`.

In one run behind `tbf` queues of 20 Mbps, five real TCP broadcasts of 6 Mbps started in a saturated show. All kept their rate, with
delays of up to 52 ms. The estimates were 12.9 to 13.7 Mbps; a reserve of 8 Mbps leaves 11.4 and delays of up to 18 ms.

## What the tests required

Each change was measured on the test that it names, with the earlier rows applied.

| Failure | Change | Failed runs |
|---|---|---|
| A downlink that 96% load queued for 75 ms got an estimate, and the plan shed to 90% of it | A first estimate needs loss or a queue of 150 ms, for 300 ms if all senders share it and else 800 ms | 20 of 20, then 0 of 2 |
| Slow uplinks or 40% loss everywhere read as slow downlinks | The same. Senders claim loss too, and loss alone needs two probes | 14 of 180 with the claim alone, then 0 of 18 |
| The probe at the demand used the sources' bitrates, and a load of 0 at the start | It uses the routed streams, and runs only if no recent window came near them | 5 of 12, then 1 of 200 |
| Shedding outlasted a slow downlink | No idle interval for downlinks | 1 of 8, then 0 |
| An estimate of 8.0 on 8.5 Mbps shed for good | Plans take 95.5% of every uplink, not 92% of an estimate | 1 of 12, then 0 |
| Recovery from a brief dip took 1.1 s | Peers are polled for 1 s after an overload | 26 of 100, then 0 of 100 |
| With 20 ms of jitter, each probe proved 1% more | The step grows with the square of the noise's share, and so does the next gain | 17 of 80 in one case, then 8 of 240 in all three; the old code had 4 |
| With jitter, the estimate stayed 4% above the uplink | A failed probe that delivered less than the estimate lowers it | 7 of 180, then 1 |
| Jitter on heartbeats gave a downlink of 207 kbps | Traffic below the least estimate is no overload | 3 of 240, then 0 |
| An idle uplink that had fallen needed too much padding or time | Its probes have a gain of 1.21, and so fail sooner | 20 of 100, then 4 |
| Reordering made a lost full packet count as delivered, which hid a black hole for 2 s | The reports of single packets overrule the byte count | One fixed seed |

The estimators' named constants fall from 148 to 54, and their lines from 2,839 to about 1,800. The whole transport goes from 315 to 229 and from 7,876 to about 7,070.
The new code also has some 30 factors inside expressions, which this count omits. The model had 22 constants.

## Results

All 560 runs of the populations pass. Means of the stored results before and after, between which the encryption and the second audio path also lie. Those add 1% to
the wire bytes, and up to 6% in `relay-failure`. Any-host relays came later.

| Population | Missed frames | Longest freeze, ms |
|---|---|---|
| `jitter` | 96, 15 | 608, 358 |
| `slow-downlinks` | 129, 79 | 808, 780 |
| `large-keyframes` | 103, 73 | 248, 149 |
| `overload` | 25, 1 | 158, 20 |
| `weak-publishers` | 6, 2 | 36, 14 |
| `machine-stalls` | 30, 34 | 403, 473 |
| `limit-too-high` | 18, **55** | 94, **310** |

The others differ by under 4 frames. The scenarios, with no host option, on seeds that no tuning used:

| Scenario | Passed | Missed gates | Full quality |
|---|---|---|---|
| `real-show-small` | 2 of 20 | Steady broadcast on 17 (0.88 to 0.95); decodable freeze on 4 (1.6 to 2.3 s) | 0.90 to 0.997, was 0.57 to 0.91 |
| `real-show-wifi` | 0 of 3 | Broadcast on 3 (0.82 to 0.90); decodable freeze on 2 (1.6 and 3.4 s) | 0.95, was 0.81 to 0.89 |
| `gallery` | 1 of 3 | First picture p99 on 2 (613 and 630 ms) | 0.997, was 0.92 |
| `shared-uplink` | 2 of 3 | Steady broadcast on 1 (0.988). It misses 132 to 4,205 frames, instead of about 45,000 | |
| `bufferbloat` | 1 of 3 | Steady broadcast on 2 (0.981 and 0.988) | 0.995 |

Only the broadcast on Wi-Fi has a likely cause, below. A wired broadcast keeps about 0.992 in its worst 2 s, so 4 ms more of queue miss the gate of 0.99.
All of 200 fresh campaign schedules pass.
Behind `tbf` queues on a saturated machine, five real TCP broadcasts of 6 Mbps again kept their rate, with delays of 32 to 164 ms.

## Regressions

**`limit-too-high`**, whose limits are four times the uplinks, misses more frames in its first 2 s, and sends 5% more bytes as padding. On seeds 101 to 124 the old
estimators missed 21 frames of 31,000, and the new one 121. The first keyframes counted as noise, so their queue had to last up to 420 ms. With the noise from before
the queue, 69 are missed. The guess that the smaller margin caused this was wrong. Means of seeds 1 to 10, each without that fix:

| Variant, not adopted | Missed frames |
|---|--:|
| None | 90 |
| A queue must last 6 times the allowance instead of 16; 50 times | 26; 361 |
| A: admission keeps 97% of an unconfirmed estimate instead of 75% | 50 |
| B: the predicted delay of video ignores the drain | 74 |
| C: no probe at 1.3 times the capacity before a decrease is confirmed | 59 |
| A, B and C | 25 |
| The drain withholds 25% instead of 60% | 142 |

The factor of 6, and A with B and C, are the next candidates. Neither has run on the stall tests, for which those rules exist.

**The broadcast on Wi-Fi** misses its gate of 95%, as before. Behind a 1 s queue it loses no packet: a stall releases the show's backlog with its own, and 120 ms of added delay
is 6% of a 2 s window. Holding video while two peers report silence changed nothing on 16 seeds of `real-show-small` (0.939 and 0.938), so it was dropped.

The wrong guess was that a design which wins on a model's cases is nearly complete. Stalls, reordering, black holes and the planner's margins
more than doubled its rules. The transport's tests give a verdict in a minute, and should have come before any scenario.

## Not built

- An estimator for each path. Neither plans nor admission have a capacity for a path, and the simulator cannot limit one.
- `--broadcast-bitrate` still measures at the start. Probes see only what a running broadcast leaves, so they cannot tell what to reserve.

## The rules in 0.3.0

| Observation on the links of several peers | Action |
|---|---|
| The delay grows beyond its noise | The estimate falls to 95% of the delivery rate, and the queue is drained |
| Loss, or a constant delay | A probe adds padding. The estimate falls only if that is queued or lost too |
| The estimate is below the demand | A probe at 1.1 to 2 times the estimate raises it, unless it meets a queue or loss |

A large decrease of the uplink is *unconfirmed* for 0.8 s: the host sheds locally, and the director moves load but sheds none.
A downlink's first estimate needs loss or a queue of 150 ms. It requests padding from peers, and reports a *reserve* that the [planner](../docs/planner.md) leaves free until the queue has drained.

## Two regressions that the whole suite found

Both tests had passed on their few seeds before the encryption reshuffled them. More seeds showed that both rates had really become worse. Each variant was a switch in one binary.

**A broadcast that starts under a limit** (`queue_of_a_broadcast_does_not_read_as_jitter`: a limit of 12 Mbps on an uplink of 12). Mean broadcast rate share of seeds 1 to 60:

| Variant | Share | Missed frames |
|---|---|---|
| 0.2.2 | 0.927 | 1,721 |
| The new estimator | 0.816 | 1,833 |
| A standing queue beside other traffic lowers the estimate without a probe, in three forms | 0.819 to 0.821 | 1,822 to 1,829 |
| No least duration of the queue, in two forms | 0.815 | 1,831 |
| The usual rate of other traffic follows a rise at once, until the first decrease | 0.908 | 1,851 |
| **The same at any time** | **0.954** | 1,996 |

My guess from a trace was that the symptom probes displaced the broadcast. The cause was the usual rate, which rises over 5 s during an overload, so that the estimate kept
the capacity that it had taken from the broadcast. The rule at first applied only under a limit; the next section measures it without one.

**All uplinks stall** (`repair_does_not_overload_stalling_uplinks`, 22 of 50 seeds failed against 6 stored). The backlog of a stall lowered the estimate, and the drain then sent 40% of it.
The variants ran on the test's own first seeds, and differences under about 200 frames are noise:

| Variant | Failed seeds | Missed frames |
|---|---|---|
| 0.2.2 | 1 of 12 | 693 |
| The new estimator | 9 of 24 | 1,128 |
| No decrease and no symptom probe at all, for comparison | 4 of 16 | 833 |
| No drain | 6 of 22 | 973 |
| No second audio path | 5 of 22 | 943 |
| Neither a decrease nor a probe for 600 ms after a pause that delayed packets | 11 of 32 | 1,022 |
| The same for 1.5 s, unless the queue has lasted that long | 7 of 32 | 949 |
| **The same, unless under a third is delivered, the process itself stalled, or the machine has other traffic** | 16 of 50, measured before the last condition | 1,036 |

Without the first two conditions, the transport's tests missed a bottleneck of 150 kbps and one between local stalls. Without the third, the broadcast above fell back to 0.826.

So the estimator explains only a part of the distance to 0.2.2. No fresh seeds were run. The price is that an uplink which stalls and is also overloaded is found up to 1.5 s later.
The scenarios' gates above were measured before both changes.

## Probes beside a broadcast

`real-show-small` froze pictures for over 1.5 s on a tenth of its seeds. Traces of each host's estimate and router queue, every 50 ms, showed that the estimator caused the longest freezes:

- The end of a drain, or a stall, raised the allowance for noise. That undid a correct decrease as jitter, and a probe at 2.4 times the old estimate followed: 32 Mbps into
  6 free ones, and 700 ms of queue. Without a broadcast, one prototype run repeated this cycle for 12 s.
- A probe that passed only because noise hid its queue cubed the gain. The next one queued 100 to 200 ms, and its drain delayed video by 200 ms more.
- At a delay of 250 ms, a retransmission misses the deadline. Each lost packet on Wi-Fi then freezes a picture for 450 ms, and such freezes merge.

The rules below apply while the interface counters show at least 1 Mbps of other traffic and no limit is set, except the last two. In the end all but the last were confined to noisy uplinks, as the next section says. Each was a switch in one binary.
The figures are means of `real-show-small` on 60 to 90 seeds. Differences under about 100 ms are noise, and a few seeds dominate the missed frames.

| Rule | Measured | Missed frames | Decodable freeze, ms |
|---|---|---|---|
| A probe adds at most 15% of the uplink, plus the share for noise | Alone, at 25% | 26, then 25 | 807, then 684 |
| The encoders' bitrate follows the router's queue as well as the send queue | Removed from a set of the others | 21 without, 19 with | 796 without, 679 with |
| No probe for 1.5 s after a stall | With two rules that were then dropped | 19, then 16 | 679, then 641 |
| A failed probe is not drained. A second probe follows at once only if 21% are free | Not alone | | |
| An undone decrease is followed by 1 s without a probe, and the least gain | Not alone | | |
| After a stall, the capacity counts as at least 80% of the load | Not alone. Without it, two stalls lowered 5.7 Mbps to 0.8 | | |
| Always: the usual rate of other traffic follows a rise at once | Alone, no gain. It removes a special case, and an estimate that stayed too high for 4 s | 26, then 33 | 807, then 832 |
| Always: jitter undoes a decrease only if its allowance reaches 40% of the queue | Added to a set of the others: no change on 90 seeds. It is meant for the cycle of 12 s, on which it was not run | | |

| Variant, not adopted | Result |
|---|---|
| Pace at 20% while the polled peers acknowledge nothing | No gain: broadcast 0.932 against 0.938. The evidence arrives after most of the stall |
| Pace at 30% whenever they show 70 ms of queue; at 10% from 55 ms, with rarer probes | Broadcast 0.941 and full quality 0.933; full quality 0.753 |
| A queue must last 6 times the allowance instead of 16 | 972 ms instead of 807, and full quality 0.926 |
| The least gain after a passed ceiling | 856 ms |
| The drain withholds 30% | 771 ms, broadcast 0.931 |
| Smaller probes at 4 times the interval | Broadcast 0.947, but full quality 0.894 |
| Never a second probe at once | An estimate stayed far too low, and one picture froze for 4 s |
| The usual rate follows the last 400 ms | TCP's catch-up counted, and one picture froze for 10 s |

Before and after, with the rules on wired uplinks too, on seeds from 501 that no tuning used:

| Scenario | Passed | Details |
|---|---|---|
| `real-show-small` | 13 of 100, **22** | Freezes over 1.5 s on 7 seeds, then **2**; the worst 4.9 s, then **1.7**. Missed frames 52, then **16**. Steady broadcast missed on 84, then 76; full quality on 8, then 10 |
| `real-show` | 4 of 4 after | Seeds 7104 and 7110 missed the steady broadcast with 0.988, and now pass. All six keep 0.992 or more |
| `bufferbloat` | 0 of 6, **3** | Steady broadcast 0.983 to 0.988, then 0.986 to 0.992 and once **0.957** |
| `shared-uplink` | 1 of 3, 2 | Missed frames 2,237, then **4,603** |
| `real-show-wifi` | 0 of 6, 0 | Missed frames 436, then 300. Freezes 1.3 to 2.1 s, then 1.0 to 2.9 s. Broadcast 0.86, then 0.85 |
| `gallery` | 2 of 12, 1 | All failures are the first picture p99, mostly 610 to 690 ms. Freezes over 1.5 s on 2 seeds, then **4** |

**Stalls cause the broadcast's missed gate on Wi-Fi.** Without them, `real-show-small` passes 38 of 40 seeds. After a stall of S, a broadcast of rate b on an uplink C lags its reference by about
S × C / (C − b) × L / (b + L), where L is the show's load. The gate allows 100 ms. For the longest stall of 160 ms, that needs a load under 5.3 Mbps on an uplink of 24, and under 2.7 on 12.
Only plans that spare stalling hosts could approach it.

**On processes, `real-show` keeps only 0.984 to 0.987,** and these rules do not apply there: that engine models the broadcast in its proxy, so no interface counter shows it.
It thus measures a broadcast from another machine. The simulator without the counters gives 0.981 to 0.987 on three seeds. A host whose broadcast starts late keeps
its estimate of 23.5 Mbps, and its next probe, at the least gain, queues 25 to 38 ms. Applying the rules to every host without a limit changed nothing (0.984 to 0.987 on three other seeds). A probe that rises over 1 s is untried.

I had guessed that padding raised the wire bytes of `real-show` from 1.14 to 1.36 per payload byte. In one run it was 3% of the bytes. The rest is not traced.

## Only on noisy uplinks

With the rules on wired uplinks too, `gallery` froze for 3.8 s on seed 1 instead of 0.8 s, which breaks P3. All estimates were steady at 95% of the free uplink. The freeze began
2 s after the relay hung, when the send queues of many hosts rose to 100 ms at once. I first took it for a reshuffle, but on 24 seeds freezes over 2.2 s rose from 0 to 8. Seeds 513 to 524:

| Variant | Freezes over 2.2 s | Mean of the longest freeze, ms | Missed frames |
|---|--:|--:|--:|
| Before | 0 | 950 | 543 |
| The rules on all uplinks | 5 | 1,642 | 2,105 |
| The same, but probes are as large as before until one meets the bottleneck | 4 | 1,689 | 1,316 |
| Only the bound on a probe | 3 | 1,333 | 982 |
| **The rules only where the allowance for noise exceeds 15 ms** | 0 | 950 | 543 |

My guess that the slower start shaped a worse first plan was wrong. The bound on a probe seems to suffice, and why is not traced.

The last variant was chosen because it makes no wired scenario worse than it was. `real-show-small` keeps its gain on seeds 501 to 600: 22 pass, 2 freeze for over 1.5 s (at most 1.6 s), and 17 frames are missed.
Its full quality misses the gate on 15 seeds instead of 8.

**It gives up real gains.** Seeds from 7301 that passed with the rules on all uplinks, and now: `real-show` 20 and 14 of 20, `real-show-global` 6 and 1 of 6, `bufferbloat` 3 and 0 of 4.
`shared-uplink` also missed fewer frames on three of those seeds, unlike on the three above. To get that variant, remove the calls of `is_noisy`; it is the better one once the freeze of `gallery` is understood.

## Random loss on an idle downlink

With injected stalls, a console test named a downlink with 10% random loss as one of 0.5 Mbps in 3 of 33 runs. A stall of the path looks like a shared queue, and starts a probe at the routed rate.
The heartbeats before it are too few to show the loss, so the probe's first lost packets failed it. A first estimate from loss alone now needs significantly more than the 12% that a passed probe may lack.
In the transport's test network, 21 of 60 seeds got a false estimate before, and none after.

The estimate ended within 5 s of the loss on all 21. It seemed to last for a minute because the failed console test never ended its loss.
So a false estimate can probably outlast random loss that continues; that is not fixed.
