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

## What did not pay

The flat user-space profile suggested cache misses, so we expected much from link-time optimization and
from an allocator with huge pages. Same method:

| Change | CPU s/Gbit, no batching | With 2 ms | Cost |
|---|---|---|---|
| None | 8.61 (8.46-8.77) | 5.56 (5.32-5.62) | |
| Thin LTO | 8.28 (7.89-8.78) | 5.57 (5.36-5.68) | |
| Fat LTO | 8.17 (7.51-8.72) | not run | Twice the build time |
| mimalloc | 8.39 (8.34-8.51) | 5.29 (5.28-5.33), with thin LTO | 15 MiB more RSS, 35 of the allowed 40 |

None is in use.

## What remains

Bare UDP with the same batching costs 3.4 to 3.7. Not tried, with their share of the batched profile:
`malloc` and `free` (4%), the 10 ms maintenance pass over all streams (4%), and `sendmmsg` across
destinations, which `quinn-udp` lacks and which would save only the system call entries of the 15% in UDP sends.

## Late wake-ups

On a CPU-starved machine, uplinks stayed at 15-18 of 25 Mbps while video expired in the queue. The
pacer's bucket held 4 ms, and discarded the tokens of any longer sleep. In
`late_wake_ups_lose_no_capacity`, a sender that runs every 10 ms delivered 48.5% of 22 Mbps.

A bucket of 30 ms would let every keyframe queue in the home router ahead of audio, and would cost 3% of
the rate to keep each second within the limit. Instead the bucket grows by the lateness of the current
wake-up, to at most 30 ms, and only for that batch. All messages now arrive at wake intervals up to 28 ms.
With the credit alone, a saturated second exceeded the limit, so a sliding window of 1 s enforces it.
