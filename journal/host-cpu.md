# Host CPU time: batching, the build profile and late wake-ups

## Problem

Hosts used 8.6 CPU seconds per delivered gigabit, and bare encrypted UDP forwarding of the same frames
4.5. `perf` on 12 of 40 hosts showed 1,460 context switches a second in each, and this split:

| Part | Share |
|---|---|
| `epoll_wait`, nearly all of it the context switch | 21% |
| UDP sends | 13% |
| WebSocket writes | 8% |
| UDP receives | 5% |
| User space; no function over 1.3%, AES-GCM included | 50% |

`recvmmsg`, GSO and GRO were already in use, but a host received under two datagrams per wake-up.

## Batching

A busy host now removes its UDP socket from the poller and drains it on a timer. Protocol timers, sends
and WebSocket writes share that wake-up. Not awaiting the socket would not suffice: tokio keeps it
registered, so each datagram would still wake the thread. Polling starts only above one datagram per
interval, so a lightly loaded host adds no delay and no wake-up.

`lab run steady --duration 5s` on an idle 32-core virtual machine; median and range of 3 alternating runs.

| Interval | CPU s/Gbit | Audio p50, ms | Video p50, ms | Video p99, ms |
|---|---|---|---|---|
| None | 8.59 (8.22-8.62) | 31.9 | 51.4 | 142 (137-146) |
| **2 ms** | 5.56 (5.32-5.62) | 32.8 | 53.9 | 136 (136-146) |
| 3 ms | 5.12 (5.00-5.22) | 33.4 | 55.0 | 144 (136-146) |

No run missed a frame, and wire bytes stayed at 1.087. The p99 varies too much between runs to show the
cost, which is 2.5 ms at the median. One pair of runs on a loaded machine, with a pacer burst of 8 ms,
compared no batching with 4 ms: 11.2 against 8.0 CPU seconds, and a video p99 of 140 against 152 ms.

We chose 2 ms. It gives most of the gain, and video delay had no slack against its goal of 140 ms.

## What did not pay at first

The flat user-space profile suggested cache misses, so we expected much from link-time optimization and
from an allocator with huge pages. Same method:

| Change | CPU s/Gbit, no batching | With 2 ms | Cost |
|---|---|---|---|
| None | 8.61 (8.46-8.77) | 5.56 (5.32-5.62) | |
| Thin LTO | 8.28 (7.89-8.78) | 5.57 (5.36-5.68) | |
| Fat LTO | 8.17 (7.51-8.72) | not run | Twice the build time |
| mimalloc | 8.39 (8.34-8.51) | 5.29 (5.28-5.33), with thin LTO | 15 MiB more RSS, 35 of the allowed 40 |

None was adopted then.

## Cache misses

With batching, user space was 57% of the profile: tokio 11%, transport 9%, host core 9%, encryption 5%,
allocation 4% and WebSockets 3%. The changes that [sped up the simulator](simulator.md#cache-misses) apply here too.
Two more are for hosts only: one clock read per `recvmmsg`, and no poll of a reader's WebSocket after each frame.
A single code change gains less than runs vary, so we first measured them together, and
[later each by itself](#each-change-by-itself).

`lab run steady --seed 2 --duration 6s` on an idle 32-core virtual machine; median and range of 4 alternating runs.

| Build | CPU s/Gbit | Largest RSS, MiB |
|---|---|---|
| `d86b1f4` | 5.74 (5.56-5.92) | 20 |
| `82fc73f` with glibc's allocator | 5.20 (4.96-5.45) | 22 |
| **`82fc73f`: mimalloc, small pages after start-up** | 5.01 (4.83-5.15) | 28 |
| The same with huge pages throughout | 4.83 (4.74-5.14) | 35 |
| **Small pages, fat LTO and one code generation unit: the `dist` profile** | 4.65 (4.34-4.81) | 25 |

- The gain of mimalloc is within the range for hosts. It is in use because the simulator, in the same binary, gains 22%.
- Huge pages leave too little of the allowed 40 MiB, and raised a director from 42 to 104 MiB. While the lab
  had them, 2 of 12 runs had an audio p99 of 82 and 90 ms instead of 59. We suspect page faults in the emulator, but
  did not isolate the cause. Only simulations keep huge pages.
- LTO took 542 s to build against 215 s, side by side, so only release archives use it.

On `fe3e21d`, `benchmarks/compare` with `steady` and seeds 2, 4 and 6 gave:

| System | CPU s/Gbit | Ratio |
|---|---|---|
| Bare UDP with the same batching | 3.5 (3.2-3.6) | 1 |
| `d86b1f4` | 5.2 (4.8-5.3) | 1.5 |
| `--release` | 4.8 (4.7-5.0) | 1.4 |
| `--profile dist` | 4.3 (4.3-4.6) | 1.2 |

Bare UDP is built without LTO and mimalloc, which favors the last two ratios.

Not tried: `sendmmsg` across destinations, which `quinn-udp` lacks. UDP sends are 16% of the profile, but 14.7 of these
points are work per message. WebSocket writes (7%) are already one per wake-up, so fewer would add delay. Fewer
heartbeats would slow failure detection.

## Each change by itself

Consecutive runs differ by several percent, which hides a gain of 1%. Simultaneous runs share most of that drift.
Commit `4b72a66` has one patch per optimization that removes it, and a script that runs four random builds at once and
fits one factor per build and one per round:

```sh
benchmarks/ablation/run /tmp/ablation build
benchmarks/ablation/run /tmp/ablation measure 720
```

These are 54 rounds of `lab run steady --seed 2 --duration 6s` on an otherwise idle 32-core AMD EPYC virtual machine. All 216
runs passed. Four runs keep 23 cores busy, and CPU s/Gbit is about a fifth higher than in the single runs above.

| Removed | Runs | CPU s/Gbit, median and range | Added CPU time, % (95% bootstrap interval) |
|---|---|---|---|
| Nothing | 37 | 5.77 (5.64-5.93) | |
| Nothing: a copy of that binary, as a control | 13 | 5.79 (5.64-5.90) | 0.3 (0.0 to 0.5) |
| mimalloc | 14 | 5.97 (5.89-6.14) | **3.8** (3.4 to 4.1) |
| Frames in a ring indexed by number, with an inline fragment | 13 | 5.92 (5.82-5.99) | **2.2** (1.9 to 2.5) |
| Encryption in place | 13 | 5.91 (5.76-6.06) | **1.7** (1.3 to 2.0) |
| `SmallMap` instead of `BTreeMap`, in all its uses | 13 | 5.87 (5.79-6.00) | **1.6** (1.3 to 1.9) |
| Link timers in an array | 12 | 5.83 (5.73-5.91) | **0.8** (0.5 to 1.1) |
| One buffer per published frame | 13 | 5.80 (5.76-5.97) | 0.5 (0.3 to 0.7) |
| One clock read per `recvmmsg` | 13 | 5.82 (5.67-5.89) | 0.5 (0.3 to 0.8) |
| One allocation per delivered frame | 13 | 5.79 (5.65-5.92) | 0.4 (0.1 to 0.7) |
| No poll of a reader's WebSocket after each frame | 13 | 5.81 (5.72-5.90) | 0.3 (0.0 to 0.5) |
| No encoding of an unused advertisement | 12 | 5.79 (5.71-5.86) | 0.2 (-0.1 to 0.5) |
| Linear search in a short `SmallMap` | 12 | 5.79 (5.70-5.90) | 0.1 (-0.1 to 0.4) |
| An inlined link status | 13 | 5.81 (5.72-5.92) | 0.0 (-0.2 to 0.3) |
| All but mimalloc | 12 | 6.22 (6.05-6.33) | **7.2** (6.9 to 7.6) |

- Five changes give nearly all of the gain. The largest is mimalloc, which alternating runs could not tell from noise.
- The next three gain at most about 0.5% each, and their intervals overlap the control's.
- The last four gain nothing measurable in a host: none exceeds the control. Nor do they [in the simulator](simulator.md#each-change-by-itself).
  They were removed.
- Storing a segment without an `Arc` has no patch. Batching, LTO and huge pages are measured by themselves above.

## Late wake-ups

On a CPU-starved machine, uplinks stayed at 15-18 of 25 Mbps while video expired in the queue. The
pacer's bucket held 4 ms, and discarded the tokens of any longer sleep. In
`late_wake_ups_lose_no_capacity`, a sender that runs every 10 ms delivered 48.5% of 22 Mbps.

A bucket of 30 ms would let every keyframe queue in the home router ahead of audio, and would cost 3% of
the rate to keep each second within the limit. Instead the bucket grows by the lateness of the current
wake-up, to at most 30 ms, and only for that batch. All messages now arrive at wake intervals up to 28 ms.
With the credit alone, a saturated second exceeded the limit, so a sliding window of 1 s enforces it.
