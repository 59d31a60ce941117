# The talent's page

A talent needed a terminal, a token file and up to three instances of OBS. The page at the daemon's `/` replaces all but the OBS that broadcasts.

## WHIP, or encoding in the page

`node web/benchmarks/capture.js 3 12`: Chromium 156's simulated microphone with echo cancellation, two hosts on loopback, three alternating runs on 4 reserved cores.
The delay runs from a beep's first sample until it could play at the subscriber. Bytes are from one run with synthesized speech (`AUDIO_FILE`), at a declared 64 kbps.

| Method | Median delay of each run, ms | Packets/s | Payload, kbps | IP bytes to one subscriber, kbps |
|---|---|---|---|---|
| WHIP, Chromium's 20 ms frames | 28.2, 28.0, 28.0 | 50 | 64 | 93 |
| WHIP with `a=ptime:10` written into the answer | 17.8, 18.0, 18.1 | 100 | 60 | 117 |
| **WebCodecs, 10 ms, low-delay Opus** | **14.5, 14.3, 14.4** | 100 | 58 | 115 |
| Roofline: one capture block and 2.5 ms of lookahead | 12.5 | | | |

Frames of 10 ms gain 10 ms by themselves, and cost 28 kbps of headers for each copy. The low-delay mode gains the other 4 ms, and WebRTC does not offer it.
Video was not compared; the page's pictures reached the subscriber 7 to 14 ms after capture at the median.

From mouth to ear on the 25 ms path of `web/benchmarks/mouth-to-ear`, with speech, the page took 74 ms at the median, WHIP 106 ms, and WHIP with 10 ms frames 97 ms.
Without echo cancellation the page took about 101 ms, because Chromium on PulseAudio then captures 1,024 samples at a time. `echoCancellation: "remote-only"` restores
blocks of 10 ms, but is not used: it keeps the voice processing that a singer or a line input turns the option off to avoid.

The page keeps WebCodecs, also for reasons other than delay:

- It states capture times. WHIP is timed by arrival, so each `clear` would wait the track's `max_input_delay`, 3 s by default.
- A guest needs only an HTTPS proxy, and no UDP port.
- The cost is TCP on a guest's path, where a lost packet delays later ones. With `?receipts=true` the page sees its backlog, skips pictures
  before it encodes them and lowers the bitrate. `bufferedAmount` would not show the kernel's and the proxy's buffers. This was tested under a rate limit, not under loss.

## Capture times

The first guess was that a frame's `timestamp` is on the page's clock. In Chromium 156 it is for audio, but video is on the system's monotonic clock, whose origin a page cannot read.
A canvas track does not reveal it either. So one rule serves all sources: the least difference of arrival and timestamp, less the least delay that the browser reports
(`requestVideoFrameCallback`, or `stats.minimumLatency`). Delay inside a camera or OBS's virtual camera stays invisible, so a `clear` can show that much earlier content.

`AudioEncoder` ignores a jump of its input's timestamps and counts samples, so the page maps its output back to capture times itself. At 44.1 kHz it holds one more block.

The session clock comes from round trips to `/v1/clock`. The compositor's one-way samples would make a guest's timestamps early by the whole path delay.

## Failing safe

| Rule | Reason |
|---|---|
| Mute and Hide send silence and black, by capture time | A closed connection would leave the last picture on air for 3 s, and alarm the crew |
| Only a reload of the same tab returns to air | Any site can open the page, and a browser restores tabs |
| Nothing resumes after 10 minutes, or in another session or under another name | The token is the same for all shows, and a tab may stay open for a week |
| A picture that is chosen on air starts hidden, and a missing device has no substitute | The default camera may show the face behind an avatar |
| One tab holds a Web Lock | A second would play every voice twice, and show a mute that the first does not apply |
| The system's sound cannot be shared | It contains the monitor mix and its talkback |

The token arrives in the URL's fragment, which reaches no log, and is stored once the host has accepted it. A cookie would go to every port of 127.0.0.1.

## Background tabs and other browsers

Chromium's `MediaStreamTrackProcessor` feeds a worker directly. In a hidden tab of a windowed Chromium, the camera kept 30.0 frames/s and the microphone 99 to 100 packets/s
for 45 s, and both were back 0.3 s after a killed host had rejoined.

Other browsers lack that interface on the page, so a guest's page falls back to an `AudioWorklet` and `requestVideoFrameCallback`, which stops in the background.
Firefox 153 on Linux then sends the voice, but its H.264 encoder holds each picture for 1.4 s despite `latencyMode: "realtime"`. The host refuses those as late, and the page says so.
Safari was not run.

## What tests under load found

- A worker learned its show from its first connection. With a daemon that was replaced within that moment, it sent up to 4 frames to another show. The page now states the show.
- After a mute, Opus packets stayed above the size of silence for 0.7 s, although their input was zero. A mute now restarts the encoder.

## What an independent test found

| Fault | Fix |
|---|---|
| A waiting tab got the lock when the first one reloaded, which took the talent off air. When it was closed, the first tab went on air without a click | The record of being on air is also shared between tabs. A tab resumes only if no other has run since, and a waiting tab leaves the lock to one that was on air |
| A page in another browser, or at `localhost` instead of `127.0.0.1`, said "OFF AIR" while 229 of 229 audio frames aired. `/v1/media` lists no client of `/v1/publish` | `/v1/status` has `tracks_with_source` |
| Without a director, a picture stayed "Ready, not on air", although other hosts can still cut to it | "May be on air" |

No sound and no picture aired under the crew's edits through a reload and a restart, nor under the page's own mute through a change of device, or after a track was removed and added again.
