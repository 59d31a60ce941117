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

## Failing closed

In 0.1.3 a slot kept its last picture until another one replaced it. That picture outlived `blank`, a
dead publisher and a cut to a silent source. Figures below are from a shared machine under a load of 30 to 50.

A track's worker now expires its frame after 3 s: one keyframe interval of 2 s after a lost frame, with a
margin. The worker counts timer ticks, not clock time, because a page that was itself paused for 3 s would
otherwise flash empty before it had read its backlog. A frame counts as held after 200 ms without a successor,
and only then receives the edits of `/v1/edits`. Applying them as soon as the playout clock passes the target
would mask the last frame before the target in every healthy stream.

`absent_hosts` only shortens the hold. It does not stop a track, because a host that is cut off from the
directors may not know that the publisher has rejoined.

## Layout changes

Each distinct slot has its own presenter, and those of a new layout collect pictures off screen. This replaced
the presenter's two slot states and the workers' `views_applied` replies.

Removing every dropped source at once was rejected: a cut to a newly subscribed source would empty the broadcast
until its keyframe. A dropped source therefore plays on, live and with its edits, only while it is still
subscribed and the slot that takes its area has no picture.

A subscribed track in no slot is buffered from its last keyframe, without decoding. Decoding it would cost as
much as a standby track. Cuts between two subscribed 720p tracks with a keyframe interval of 2 s, 8 cuts a run:

| | Change to first picture, ms, 4 runs | Empty canvas, ms, 1 run | Browser cores with both tracks in no slot |
|---|---|---|---|
| 0.1.3 | 424 to 2383 | 399 to 1983 | 0.20, 0.23, 0.20, 0.21 |
| Buffered | 44 to 256 | 0 | 0.35, 0.39, 0.33, 0.33 |

A page with `slot` buffers only standby tracks, since ten such pages would pay that cost ten times.

The first probe for empty slots reported none in 0.1.3 too. Drawing an empty canvas draws nothing, even with
`copy`, so the probe saw its own previous picture.

## Reconnection and the token

Chromium delays a WebSocket handshake by `random(1 s, 5 s) * 2^min(16, pending + failed / (succeeded + 1)) / 65536`
per process. In 0.1.3 every socket retried twice a second, so an outage drove that delay up. The page now polls
`/v1/clock`, which also tells a wrong token from an outage, and a Web Lock keeps `pending` at 1. Time from the
start of the daemon to the first picture, after an outage of 10 s, with a keyframe every 200 ms:

| Further audio subscriptions | 0.1.3, ms | Now, ms |
|---|---|---|
| 0 | 1280, 2478, 2054 | 696, 625, 679 |
| 20 | 2246, 1289, 1884 | 882, 803, 832 |

The lock was not measured by itself.

OBS logs a console error's text and source URL. The token therefore leaves the page's URL for `history.state`,
which survives a reload, and reaches the daemon as a subprotocol. A cookie would be sent to every port of the machine.

## Silence

CEF stops its capture 2 s after Chromium reports the page inaudible, which is a mean square below -72.25 dBFS.
That measure includes DC, so the mixer adds a constant of 2^-11 instead of noise or a tone. Chromium's trace then has an
open `Audible` span for a silent mix, and none in 0.1.3. With Playwright's default `--mute-audio` it has none in either.

## H.264 headers

Both changes are in the page. There they cover MPEG-TS, WHIP and `/v1/publish` at once, and the daemon need not tell
H.264 from an opaque payload. The cost is an SPS parser in JavaScript.

One keyframe from x264 with `nal-hrd=cbr`, copied from MP4, in Chromium 156:

| Order | Result |
|---|---|
| SEI, SPS, PPS, slice, as ffmpeg writes it | Decoding error |
| PPS, SPS, slice | Decoding error |
| SPS, PPS, SEI, slice; or SPS, SEI, PPS, slice; or no SEI | A picture |

Its buffering period SEI refers to an SPS that the decoder has not seen yet. The page moves the parameter sets forward.

Without `bitstream_restriction`, Chromium's hardware path withholds a whole decoded picture buffer. The page declares
`max_num_reorder_frames` = 0 at once for `pic_order_cnt_type` 2 and for Baseline. Other streams may have B-frames,
so they get it at the first keyframe after 30 frames without a B slice, and never after one. An encoder that first uses
B-frames later than that is [decoded again](bugs/page-late-b-frames.md). Timestamps could not decide this, because `/v1/publish`
may stamp frames on arrival.
