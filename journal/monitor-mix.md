# The monitor mix

## Problem

Hosts heard each other after 374 ms on a 25 ms path, of which 259 ms were the program's fixed wait. WebRTC through Janus took 165 ms.
The gate is 110 ms at p99 with at most 1% concealed, and the goal 81 ms. With 2% loss and 15 ms of jitter, the goal is 150 ms with 70 ms concealed in 30 s.

Real-time figures come from `web/benchmarks/mouth-to-ear/run.js`, with Chromium 156 and PulseAudio, on 8 cores of a virtual machine whose other
cores were saturated. *Offline* figures come from `web/tests/compositor/monitor-playback.js`, and lack about 35 ms of capture and output.

## Design

- **The daemon** offers the audio frames that wait behind a gap on `/v1/early-frames`, with their edits. A frame whose edits are unknown waits.
- **A worker** merges those with `/v1/frames`. Opus must be decoded in order, so it holds an early frame until the gap closes or the mixer asks for it.
- **The worklet** measures arrivals on its own clock, so the estimate includes every hop and needs no session clock. No sample touches the main thread.
- **The target** is the least delay of the last 500 ms, plus the margin that minimizes `margin + 150 ms * late percent` over 60 s. A single stall is never
  worth covering, dense jitter always is, and repairs are if losses are frequent. A percentile cannot tell these apart: p99 concealed 200 ms on a clean path.
- **The delay changes** by resampling of up to 0.5%, and by splicing a pitch period where 15 ms around the splice match. **Concealment** repeats the last period
  from what was played. The prototype jumped back in the buffer instead, which needs 2 ms of lookahead.

## Where the time goes

Speech on the clean path, from the host's page with echo cancellation. The total was 74 ms in the best run and 82 ms with 1% of the CPU time stolen.

| Stage | ms | Can it go? |
|---|---|---|
| Capture block, which is also the Opus frame | 10 | No: browsers capture no shorter blocks |
| Opus lookahead | 2.5 | No |
| Encoder, WebSocket and both daemons | 2.4 | About 1 |
| Network | 25 | No |
| Daemon to page | 0.9 | No |
| Echo canceller, decoder and jitter margin, by subtraction | 4 to 12 | The margin follows the machine |
| Chromium's PulseAudio stream, three buffers of 512 samples | 29 to 30 | Not from a page |

A page that only connects its microphone to its speaker takes 47 to 54 ms there. With the path and the lookahead, this rig's floor is 75 to 81 ms by that route.

| Sender | Mouth to ear, p50/p99 | Uplink, IP kbps |
|---|---|---|
| The page, with echo cancellation | 74/77; 82/86 | 118 |
| The page, without it | 97/98 | 119 |
| WHIP, 20 ms frames, with it; without it | 92/92; 106/109 | 91 to 94 |
| WHIP, 10 ms frames, with it; without it | 82/97; 97/97 | 120 to 125 |

We expected echo cancellation to add delay. On Linux it saves 15 to 20 ms, because Chromium captures unprocessed audio in blocks of 1,024 samples, whatever
`latency` asks for. PulseAudio's default rate of 44.1 kHz added 7 to 9 ms more.

## The output buffer

`latencyHint: 0` saves 18 to 24 ms, but renders each 128 samples against its own deadline. Silence in 5 s of a constant signal:

| Stolen CPU time | `0` | `interactive` | `0.02`, 35 ms later still |
|---|---|---|---|
| 7% | 408, 562 ms | 14, 28 ms | 0 |
| 17% | 1,801 ms | 207 ms | 45 ms |

So the mix starts with 0, and changes to `interactive` for good once its clock has lost 100 ms in 10 s. `playbackStats` saw only a third to a half of the silence.
A first pitch search took 10 to 18 ms before it was compiled, and 0.11 ms after, so the worklet runs ten when it loads. Ten voices take 0.09 ms of each 2.7 ms.

## Losses

Offline, with modelled outages, as median delay and concealed ms in 30 s, for three seeds. Each row adds to the one above.

| Design | Seed 1 | Seed 4 | Seed 6 |
|---|---|---|---|
| Retransmissions only | 169; 19 | 168; 308 | 169; 0 |
| A copy 40 ms later, one early stream | 91; 185 | 88; 283 | 92; 227 |
| A second early lane | 91; 101 | 88; 174 | 92; 111 |
| Held frames released in order of timestamp (a bug), 200 ms a percent, 60 s | 91; 53 | 88; 102 | 92; 66 |
| The copy 55 ms later | 105; 11 | 106; 22 | 105; 22 |

Our first plan was one stream that never waits and drops late frames. It would conceal all 600 ms that the path loses. With retransmissions alone, early frames gain
nothing once the target covers repairs. They matter for rare losses, and for copies. A copy arrives after later originals, so it needs the second lane to keep each stream ascending.

The weight was chosen on four recorded traces of the real daemons, whose copies come 45 to 55 ms later:

| ms a percent | Median delay | Concealed ms |
|---|---|---|
| 50 | 63, 66, 108, 109 | 439, 332, 178, 5 |
| 100 | 114, 134, 143, 110 | 190, 131, 77, 5 |
| **150** | 128, 134, 143, 112 | 41, 54, 61, 4 |
| 200 | 164, 135, 143, 112 | 11, 44, 61, 4 |

An outage over 50 ms takes both copies, and its frames come 80 to 150 ms late by retransmission. So 150 ms and 70 ms concealed exclude each other on three of the four traces.

## Beside Janus

Three alternating runs. A cell is p50/p99; concealed ms; longest dropout, and in parentheses the stolen CPU time. Only runs of at most 1% show the systems themselves.

| Path | System | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Clean, 20 s | Monitor | 121/128; 28; 0 (6%) | 146/203; 52; 40 (13%) | **84/86; 0; 0** (1%) |
| | Janus | 144/222; 0; 0 (2%) | 218/327; 0; 35 (10%) | **120/120; 0; 0** (0%) |
| Lossy, 30 s; run 3 is 20 s | Monitor | 174/182; 24; 17 (3%) | 187/211; 0; 37 (12%) | 173/175; 21; 15 (4%) |
| | Janus | 143/451; 385; 40 (4%) | not completed | 123/136; 541; 46 (0%) |
| | Janus, NACK, 120 ms buffer | 239/470; 78; 26 (4%) | not completed | 224/225; 29; 0 (0%) |
| Relay hangs for 5 s | Monitor | 101/128; 33; 202 (8%) | not run | **84/85; 0; 0** (1%) |
| | Janus | out for 4.8 s | not run | out for 4.8 s |

Under full load (speech, two hops, ten videos, 10 to 13 Mbps) the monitor took 136/144 (1%), 100/116 (6%) and 142/159 (10%), with at most 20 ms concealed in 15 s. That misses the
gate. In the last two runs audio reached the daemon 45/59 and 50/86 ms after capture, against 40/45 without video, and the last had changed to the larger output buffer.
The share of the overloaded machine in that is unknown. The program's pictures were also late there, by up to 260 ms at p99.

Janus is faster than in earlier measurements, because its sender also gains from 48 kHz devices and echo cancellation. In the undisturbed run, the program plays both remote and
own audio at 352 ms and their pictures at 367 ms.

## Limits

The change to the larger output buffer restarts the mix, which is the likely cause of the 202 ms dropout above. A busy start of the page can trigger it.
Nobody has listened to the mix: the tests bound clicks, level errors and phase errors on synthesized speech and tones. Only Linux and PulseAudio were measured.

## Repeated with a release build

The earlier runs shared the machine with builds. These had 20 or 32 cores, and at most 8 simulations beside them. Cells are p50/p99; concealed ms, and the stolen CPU time.

| Path | Monitor | Janus | Janus, NACK, 120 ms buffer |
|---|---|---|---|
| Clean | 122/138; 38 (11%) | 118/123; 0 (2%) | 205/205; 0 |
| Clean, nothing else running | 79/79; 0 (1%) | 119/119; 0 (0%) | 199/199; 0 |
| Lossy | 155/161; 40 (1%) | 129/139; 216 (0%) | 225/225; 10 |
| Relay hang | 85/86; 0 (1%) | Out for 4.9 s | Out for 4.8 s |
| Full load, three seeds | 79/84; 1, 83/91; 0, 82/84; 8 (1 to 2%) | Not run | |

So the miss under full load was the machine's. On the lossy path, no setting of Janus has both less delay and less concealment, but its slowest conceals less than the monitor.
