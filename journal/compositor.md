# Composing in the browser

## Problem

One page must decode about ten 720p sources (300 frames/s), apply each frame's edits, and play video
and audio on one clock inside 400 ms, also without a GPU. An early experiment that drew on the main
thread reached about 130 frames/s.

Figures are from `web/benchmarks/compositor.js`, 3 alternating runs each, on a shared 32-core machine.

## Threads

Each video track has a worker with its own WebSocket, decoder and canvas. It renders a frame 50 ms
ahead, at the slot's size and with the edits drawn in, and transfers the bitmap. The main thread only
picks the bitmap that is due. Workers could draw into transferred canvases instead; that was not built,
because a cut or a layout change could then not happen in one display frame.

| Design | Frames/s | Median delay, ms |
|---|---|---|
| Main thread, RGBA copy | 150, 148, 152 | 509, 457, 506 |
| Workers, RGBA copy, alternating with the row above | 300, 299, 298 | 366, 365, 364 |
| Workers, `drawImage(VideoFrame)` | 180, 173, 156 | 484, 489, 489 |
| Workers, RGBA copy, alternating with the row above | 301, 289, 300 | 367, 362, 364 |

Workers alone were not enough. Median cost of one 720p I420 frame in a worker:

| Call | ms |
|---|---|
| `drawImage(VideoFrame)` or `createImageBitmap`, at any target size and color space | 15 to 18 |
| `copyTo` as RGB | 2.2 to 3.0 |
| `putImageData`, then `drawImage` of that canvas at 480x270 | 1.2 to 2.3 |

So planar frames, which software decoders produce, are copied out as RGBA. Other frames are drawn
directly, which should keep a hardware decoder's frames on the GPU; no GPU was available to measure it.
The layout and edit-geometry tests pass with either path forced.

Wrong guesses:

- Choosing the path by a WebGL context with `failIfMajorPerformanceCaveat`. Chromium grants it without
  a GPU, so the slow path stayed. The frame's pixel format needs no probe.
- Blaming the main thread, which `top -H` showed at 100%. A trace showed about 17%.
- The first runs gave 39 to 62 frames/s. Playwright starts the browser in a new session, and so in
  another Linux scheduler autogroup than the prioritized benchmark. All figures here were taken with
  the browser kept in the benchmark's session.

## Overload

At first a late source rendered every frame until it was 250 ms behind. Now a source whose decoder has
due frames waiting renders only one frame in 150 ms. With the browser limited to 3 cores:

| Policy | Frames/s | p99 delay, ms |
|---|---|---|
| Render every frame | 248, 279, 201 | 659, 641, 663 |
| Skip rendering under backlog | 283, 224, 249 | 484, 504, 490 |

## One clock

A frame is due when the session clock reaches its timestamp plus 350 ms. `timestamp_us + delay_us`
would give that clock without a further message, but it runs ahead for frames stamped in the future,
as with B-frames. So `/v1/composition` sends the clock, and each thread keeps the greatest offset of the
last 5 s. The cost: while no director runs, drift between hosts' session clocks shifts their sources.
Late video is shown on arrival, and an audio track that is always late is delayed, not dropped.

Audio goes from one worker straight to an audio worklet. The ingest slews timestamps by up to 0.2%,
so playing each frame exactly at its timestamp would click. Each track is joined in a ring buffer and
resampled by at most 0.5%. In a one-time check, beeps came 0 to 5 ms (Opus) and 0 to 21 ms (AAC with
B-frames) before their numbered frames were passed for display, over 14 and 15 beeps.

## Edits

Edits follow a frame through the decoder by timestamp, and an image without a match is withheld.
Matching by decode order instead passes the mask test without B-frames and fails it with them
(frame 73 masked, target frame 74), which shows that the test detects an error of one frame.

A host cannot subscribe to itself, so `/v1/published-frames` gives the page its own camera with the
crew's edits. A camera added directly in OBS would bypass a mask in the host's own broadcast.
