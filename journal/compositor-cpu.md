# The compositor's CPU time

## Problem

Without a GPU, the page took 3 cores for ten 720p sources, twice as much as ten `<video>` elements. The gate is 1.6 cores and the goal 0.8.

Figures are cores of all Chromium 156 processes, confined to 4 cores of a virtual machine whose other cores were saturated. That load moves all
figures by about 15%. *Real show* is one 720p, three 360p and six 180p sources, each at its slot's size.

## Roofline

A bare page that decodes clips from memory, without audio or WebSockets, one run each:

| Design | Ten 720p | Real show |
|---|---|---|
| Decoding only | 0.72 | 0.37 |
| The same, and presenting empty bitmaps | 1.22 | |
| `<video>` from a `MediaStreamTrackGenerator` | 1.51 | 0.74 |
| `copyTo` as RGBA, `putImageData`, `drawImage` (0.2.2) | 1.99 | 1.13 |
| `copyTo` as RGBA, `createImageBitmap` with a size | 2.10 | 1.31 |
| `copyTo` as BGRX, a box filter in JavaScript | 1.98 | 1.45 |
| The same into canvases that the workers own | 1.84 | 1.12 |

Decoding alone nearly uses up the goal, and ten voices add about 0.3. `<video>` gives no control over the display frame in which a picture appears,
on which exact masks and takes depend.

## Changes

`web/benchmarks/compositor.js`, with ten Opus voices. Each row adds to the one above; compare within a row, since runs alternate only there.

| Change | Ten 720p | Real show |
|---|---|---|
| One worker and one socket instead of ten | Saturates that worker: 31 to 262 frames/s | 1.87 to 1.46 |
| Crop, scale and convert in one WebAssembly SIMD pass | 300 frames/s again; 3.15 in 0.2.2, now 1.75 and 2.11 | No gain: nothing is scaled |
| Render all tracks at one 33 ms interval, and send their pictures in one message | 2.12, 2.24 to 1.92, 1.90 | 1.82 to 1.67 |
| The daemon batches young frames for up to 30 ms | 1.92, 1.90 to 1.75, 1.66 | 1.67 to 1.46 |

All together, alternating, at 298 to 301 frames/s and an unchanged delay (median 357 to 364 ms, p99 under 373 ms):

| | 0.2.2 | Now |
|---|---|---|
| Ten 720p | 3.01, 3.15, 2.81 | 1.63, 1.77, 1.76 |
| Real show | 1.98, 1.84, 2.13 | 1.24, 1.16, 1.20 |

Five later runs of ten 720p sources took 1.57 to 1.86. So the page misses the gate by about 0.1 on this machine, and the goal by half. Of 1.6 cores, the decoders take 0.67,
the two workers 0.46, presentation 0.28, the mixer 0.08 and sockets 0.06. In the video worker, a 720p frame costs 0.2 ms to copy, 0.4 ms to convert and
0.5 ms in `putImageData`, which gets a newly allocated surface for each bitmap. The pass that this replaces took 2.6 ms.

With a chroma key on all ten slots of the real show, keying in JavaScript nearly filled the one worker: 1.76 and 1.80 cores, and a p99 delay of 393 to 406 ms.
In WebAssembly it takes 1.28 and 1.45, at 368 ms. Version 0.2.2 took 2.6.

The module is WebAssembly text, which the build assembles with the `wat` crate, so no further toolchain is needed. Frames of a hardware decoder
are still drawn with `drawImage`, as are HDR and 10-bit frames. No GPU was available to measure that path.

## What failed

- `createImageBitmap` of the converted pixels, an opaque canvas, `contain: strict`, and one message to the mixer for several audio frames: no gain beyond the noise.
- Scaling in JavaScript took 2.3 ms for a 720p frame.
- Wrong guess: that the decoders of one worker share a thread. 25 of them used 1.24 cores. The collapse to 31 frames/s came with time that the
  hypervisor took from the one worker, which also feeds the decoders. That is the cost of one worker: it now takes about 0.35 cores, and a page that
  needs three times that lowers its frame rates although other cores are idle.
- The earlier benchmark counted Playwright's DevTools connection and the reading of each barcode, and reported 3.7 to 5 cores. Its live encoders starved on a loaded machine.
