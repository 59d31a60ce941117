# Comparing with iroh-gossip and moq-relay under caps

## Problem

On loopback without caps, tuned iroh-gossip delivered every frame and repaired a hang in 0.12 s, while 5
of 40 hosts sent more than 25 Mbps. That says little about home uplinks.

## Method

`benchmarks/` gives each system a host process with trackmesh's frame WebSockets, so the lab's clients,
emulator and checker are used unchanged and every process pays for the same API. iroh exchanges local
addresses and could connect around the emulator, so `benchmarks/isolate` drops direct datagrams.

## Tuning

`steady --seed 2 --duration 6s`, 40 hosts, one run each. Rows marked * ran on a loaded machine.

| iroh-gossip: congestion control | Graft timeout, ms | Neighbors | On time | Wire | CPU s/Gbit |
|---|---|---|---|---|---|
| CUBIC (the defaults) | 80 | 5 | 54% | 2.16 | 33.5 |
| BBR | 80 | 5 | 59% | 2.03 | 31.6 |
| CUBIC | 250 | 5 | 53% | 2.20 | 34.5 |
| BBR | 250 | 5 | 64% | 1.93 | 29.8 |
| CUBIC | 1,000 | 5 | 85% | 1.37 | 25.0 |
| BBR | 1,000 | 5 | 66% | 1.74 | 26.7 |
| CUBIC | 1,000 | 8 | 72% | 1.74 | 30.9 |
| **CUBIC** | **250** | **3** | **96%** | 1.23 | 22.1 |
| BBR * | 250 | 3 | 83% | 1.41 | 24.8 |
| CUBIC * | 500 | 3 | 93% | 1.23 | 25.0 |
| CUBIC * | 1,000 | 3 | 92% | 1.21 | 24.1 |
| BBR * | 1,000 | 3 | 80% | 1.34 | 25.7 |
| CUBIC * | 500 | 2 | 65% | 1.14 | 26.4 |

The wire ratios suggest a feedback loop: a queued frame looks lost, the receiver asks another neighbor,
and the duplicate lengthens the queues. We did not trace it.

| moq-relay: congestion control | On time | Video p99, ms | CPU s/Gbit |
|---|---|---|---|
| **BBR** | 100% | 94 | 17.6 |
| CUBIC | 92% | infinite | 15.3 |

Not tried: QUIC acknowledgement frequency, initial windows, moq-relay's `io-uring` feature and worker
threads, and clients that stay connected to both relays, which should shorten its failover.

## Result

We expected iroh-gossip to be the closest rival. Under caps it is moq-relay, which beats trackmesh on
video and keyframe p99 until its relay fails. `docs/performance.md` has the figures.
