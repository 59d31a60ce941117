# Measuring the real show

## Problem

The reference load flatters the product: its limits are set by hand, its keyframes are small, nothing else uses the uplink, and a
subscription counts as served from its first frame, decodable or not. On 40 machines with default options only 61% of the video was
on time, and no scenario showed it. The lab needed the real load before any change to the product could be judged.

## The broadcast

| Option | Verdict |
|---|---|
| Subtract 6 Mbps from the cap | The broadcast could never suffer, and the start-up measurement would not compete with it |
| Real TCP sockets through the emulator | Needs a TUN device or privileges, and the simulator cannot use it |
| A packet-level CUBIC model inside the uplink model | Chosen: one implementation for both engines |

Each uplink runs the flow twice, in its own queue and in an idle copy with the same stalls and faults. The second is the
reference of `broadcast_rate_share`, so no second run is needed. The flow advances only when a datagram or a sample needs it.
It has no HyStart, proportional rate reduction, tail loss probe, delayed acknowledgements or timer backoff.

Linux was measured in three network namespaces: a CUBIC socket that writes 6 Mbps, a router with `tbf rate 25.26mbit burst 6000 limit 312500`
(25 Mbps of IP bytes, 100 ms), and a TUN device that delays the acknowledgements by 30 ms. Poisson UDP traffic of 1,228-byte packets ran for
16 s. Rates are Mbps of payload. Linux has three runs and the model one.

| UDP traffic | Mean, Linux | Mean, model | Worst 2 s, Linux | Worst 2 s, model | Best 2 s afterwards, Linux | Model |
|---|---|---|---|---|---|---|
| 18 | 6.00 | 6.00 | 5.92-5.94 | 5.95 | 6.06-6.09 | 6.05 |
| 20 | 4.82-4.89 | 4.96 | 4.22-4.32 | 4.27 | 14.9-15.5 | 14.4 |
| 22 | 3.06-3.18 | 3.18 | 2.22-2.39 | 2.68 | 22.6 | 22.9 |
| 24 | 1.38-1.63 | 1.70 | 0.97-1.05 | 1.00 | 18.1-22.6 | 22.7 |
| 28 | 0.40-0.42 | 0.60 | 0.09-0.12 | 0.12 | 14.0-16.9 | 19.9 |

The model gets up to 0.3 Mbps more than Linux under heavy loss. Nothing was tuned to fit. Stalls were not compared.

## The start-up measurement

The choice and evaluation of the trains became `CapacitySearch`, which has no I/O. The simulator runs it on a copy of the uplink. In the process
engine a host gets no option, and a proxy passes its trains through the uplink model to a real replica. Without that proxy, a host
would fall back to its WebSocket and measure loopback.

With 8 hosts of `real-show`, the mean limit was 11.5 Mbps in the simulator and 11.4 on processes. There, hosts that were live measured 20.5 of their 25 Mbps and chose
10.5; the others chose 14.0. With 40 hosts, the simulator gives 11.6 Mbps and 60 to 64% of the video of `shared-uplink` on time; the 40 machines gave 11.8 Mbps and 61%.

## Choices in the metrics

- A bitrate needs a window, and an encoder that targets a rate is below it half of the time. A frame has the mean rate of its rendition
  within 2 s of it, and needs 90% of the nominal rate. That share is a guess until a real encoder is measured.
- A slot that grows needs the larger picture from the submission of its change. Its first picture may have the old size.
- A blanked frame counts as a picture of full quality. Otherwise the crew's own edits would lower the share.
- A broadcast may fall to 90% in its first 2 s. Every window that overlaps them contains the same dip, so `steady_broadcast_rate_share`
  omits all of these. The gates are 90% on `broadcast_rate_share` and 99% on the steady share.
- "99% on time" applies to audio and to video separately, because most frames are audio.
- In `gallery`, a change cuts to the other source of the same host, so that everyone always draws all 39 others.

## Before renditions follow layouts

`trackmesh lab run SCENARIO --engine sim --seed SEED --json` with seeds 1 to 3; cells give the range. "By hand" is `uplink_limit = "18 Mbps"`,
or on uneven uplinks all that the broadcast leaves. Each host has 10 video subscriptions, or 39 in `gallery`.

| Scenario | Limit | Demand | Video on time, % | Shed | Full quality, % | Broadcast, % |
|---|---|---|---|---|---|---|
| `real-show` | Measured: 11.6 Mbps | 1.72 | 28-29 | 423-433 | 23-27 | 99.9 |
| | By hand | 1.82 | 45-50 | 340-363 | 41-48 | 99.8 |
| `real-show-wifi` | Measured: 18.2-19.4 Mbps | 1.14 | 42-43 | 343-371 | 38-42 | 90-92 |
| | By hand | 1.14 | 66-68 | 222-255 | 60-64 | 81-83 |
| `gallery` | Measured: 11.6 Mbps | 6.71 | 5 | 2,024-2,030 | 5 | 99.9 |
| | By hand | 7.08 | 10 | 1,953-1,956 | 10 | 99.8 |
| `shared-uplink` | Measured: 11.6 Mbps | 0.88 | 60-64 | 306-316 | | 99.9 |
| | By hand | 0.93 | 96-97 | 62-75 | | 99.8 |
| `uneven-uplinks` | By hand, as built in | 0.30 | 72-80 | 188-229 | | |
| | Measured: 10.2 Mbps | 0.30 | 30-33 | 400-424 | | |

- Every run fails. Shed video freezes for 16 to 30 s, which also breaks P3, and makes the first picture p99 infinite. No other promise broke.
- Where nothing is shed, the first picture waits for a keyframe: in `relay-failure` (seed 1), 962 ms at the median and 2,095 ms at p99, against a subscribe
  latency p99 of 200 ms.
- Audio was at least 99.8% on time. Two `real-show-wifi` runs with limits by hand shed one audio subscription each.
- On Wi-Fi, the stalls cause the broadcast's loss. Seed 1 gives 91.8%; without stalls 99.8%, with only audio 97.5%, and without subscriptions 99.7% (99.4% in the
  worst of three seeds). Whatever a host sends during a stall is queued with the broadcast afterwards, and 1% of 2 s is 20 ms of the uplink.
  The 99% gate may thus need a host to stop sending early in a stall.
- A process run of `real-show` with 8 hosts had a full quality share of 20%, against 24% in the simulator. One with 40 hosts shared its machine with
  compilers (load 70 on 32 cores, emulator 193 ms late at p99), so it says nothing about delay. It measured 11.5 Mbps and had 25% of the video on time.

## With real codecs and pages

The codec model cannot show what a page draws, so `web/benchmarks/real-show` plays eight hosts with ffmpeg and Chromium behind kernel caps.

| Version | Empty slots, of 22,000 to 25,000 samples | Longest still picture or empty slot |
|---|---|---|
| 0.2.2 | 9,506 to 10,261 | 17 s |
| Renditions by slot | 335 to 361 | 3.0 to 3.2 s |
| And the stage decodes a paused host's backlog | 0 | 0 to 101 ms |

The second row met every gate of the simulator. Its faults all followed a *publisher's* pause of 3 s: the host dropped the late input, so the stage lost its
references and waited for the encoder's next keyframe, up to 8 s away. `real-show` missed this because its hung relay never returns.

On a machine with a load average of 55, the same run had 6,785 samples of a reduced picture: the stage runs below normal priority, and halves its size when starved.
