# Mapping encoder time, and where a frame ends

An encoder's timestamps have an arbitrary origin, drift, wrap and restart. The host needs session
timestamps that increase, are at most 400 ms old, and keep lip sync within 45 ms. Any lead over real
time is added delay for every viewer.

## The clock

| Option | Outcome |
|---|---|
| Stamp each frame on arrival | Not built. ffmpeg batches audio by default, about 330 ms in our runs, which would all become lip sync error. B-frames would lose their order |
| One offset from the first frame | Not built. A start-up burst stays as delay for the whole show, and 50 ppm of drift uses up the deadline in 2.2 hours |
| One estimated offset per stream | Not built. Each stream's own buffering becomes lip sync error |
| **One increasing, piecewise linear function of presentation time** | Lip sync error is exactly 0 in the unit tests: one hour at ±1,000 ppm, restarts, bursts, stalls and B-frames |

The function is only ever extended beyond the greatest time seen, so a correction cannot reorder
frames or treat two streams differently. Its target is the minimum of arrival time minus decode time
over 1 to 1.5 s. Windows close by arrivals and not by a timer, so the backlog behind a stall is judged
by the old mapping: with a host paused for 1.5 s, 33 video frames expired, which is the pause less the
deadline.

With default ffmpeg options that minimum leaves audio about 330 ms old on arrival, with almost no time
to travel. We could drop it or delay the video. The host delays, by 250 ms in that run, and its warning
names the options that remove the delay.

## The end of a video frame

ffmpeg writes video PES packets without a length, so a demuxer normally learns that a frame has ended
when the next one starts, 33 ms later at 30 frames/s. The last transport packet has stuffing unless the
frame fills it exactly, about 1 time in 184, so we end the frame there. The standard allows stuffing
elsewhere too: a muxer that does so loses one group of pictures, and then gets the slow rule.
`docs/performance.md` has the resulting delay.

A picture may also span several PES packets, and nothing in the first says so. Only decoding the slices would show
that it is incomplete.

| Rule | Cost |
|---|---|
| Always wait for the next picture | One frame of delay for every encoder |
| Wait once a split has been seen | The first split picture is published truncated |
| Also wait while the muxer could be about to split (0.1.2) | One frame of delay up to the first keyframe, and for each new largest picture whose packet has a length. A later split that is not due to size is still truncated |
| Always wait, unless the SDT names FFmpeg (chosen) | One frame of delay for every other muxer |

The rule of 0.1.2 inferred a muxer's behavior from its past, which proves nothing about its next picture. FFmpeg's
`mpegts_write_pes` writes one PES packet for each video packet, and ffmpeg and OBS are the documented encoders, so they keep
their delay and no longer wait at the first keyframe.

0.1.3 also released a held picture after 50 to 100 ms, for slides, and so truncated a muxer's first split picture whenever the
input stalled between its parts. A longer timer only moves the fault, because a stall and a still picture look the same to a
timer. The PCR tells them apart: it stops with a stalled input, and passes the DTS only after the whole picture. The cost is that a
still picture waits for its successor if the muxer sends no PCR meanwhile.

The rules for where a picture starts used to look at PES packets: whether one had a new time, a delimiter or a later slice.
They are now those of H.264 itself, applied to the stream's bytes, and PES packets only supply times. Audio is split the same way.

## Buffering, jitter and jumps

0.1.3 took any decrease of any stream's time for a restart, and discarded the held pictures of all streams. Each stream now
chooses its own timeline: the one that it continues, else a live one that it fits, else a new one.

The delay for a buffering encoder was the least range of transit in two windows of 500 ms, so it vanished whenever a window
had no audio packet, and it came too late for the first packets.

| Evidence of buffering | Outcome |
|---|---|
| Any late frame | Not built. It would replay the backlog of a paused host |
| A frame's lag behind the other streams | Immediate, and a stall has none. It misses `ffmpeg -re -c copy` from MPEG-TS, which sends all streams in bursts |
| A fall of transit in two adjacent windows | Finds bursts, and an overloaded encoder has none. Alone, it loses the first bursts |
| The greater of the two | Lost 17 audio frames at the start when 700 ms packets were batched again by 700 ms |
| **The same, and their sum in the first 4 s** | No loss in the runs below |

The first late frames have times that the mapping has already assigned for another stream. They get the new offset alone, so they
arrive, without lip sync. Audio frames delivered of 518, from 12 s of AAC sent with `ffmpeg -re -c copy` over HTTP, one run each:

| Input | 0.1.3 | Now |
|---|---|---|
| MPEG-TS at ffmpeg's default bitrate | 489 | 518 |
| MPEG-TS at 24 kbps | 468 | 518 |
| MP4 at 24 kbps, sent in packets of 700 ms | 412 | 518 |
| The same without video | 482 | 518 |
| MPEG-TS with packets of 700 ms, sent with the low-delay options | 498 | 518 |
| The same, sent in packets of 700 ms | 413 | 518 |

Up to 22 of the missing frames were no timing fault: ffmpeg closes its connection after the last chunk, which cancelled the
HTTP handler before it had published that chunk.

## Black and silence

A recording takes each track's format from its first frames, and under `blank` or `mute` those are empty.

| Source of the format | Outcome |
|---|---|
| Frames that this host saw earlier | Not built. A host that subscribes under the edit has seen none |
| The interval of the muted frames | Not built. It gives the codec, but not the channels or the picture size |
| **The publisher sends it in place of the payload** | It is a silent frame, or the parameter sets of a black picture, built anew so that no byte of the content leaves |

A black IDR picture is one PCM macroblock and one byte for each other one. It replaces the decoder's references, so a source that
pauses for over 3 s resumes only at a keyframe. A non-reference picture under the source's SPS would avoid that, but must fit
the source's frame numbers and picture order, and was not built. Filler for a silent source runs 400 ms behind the clock,
where no frame can follow it, and still meets its PTS.

## Crates

`mpeg2ts` writes the output but does not read the input: its PMT parser calls `split_at` with an
unchecked length, and rejects unknown stream types and tables that span packets. `mpeg2ts-reader` reads
but cannot write. We use its parsers without its demultiplexer, which skips a table whose version is
unchanged; every ffmpeg run starts at version 0, also with other codecs. str0m's `rust-crypto` backend
builds with cargo alone.

## What real encoders showed

- Chromium probes bandwidth with RTP padding, which str0m emits as an empty frame with a repeated
  timestamp. An empty payload means `mute` to our readers. It appeared in 3 of 5 runs and is now dropped.
- Our first output listed every subscribed video track. ffmpeg refuses to record if one has no
  frames, so a track now joins the program with its first frame.
- ffmpeg 9 with `-re` over WHIP ran about 4% ahead of real time for its first 15 s, and the mapping
  stepped back 50 ms about every 1.3 s. We take this to be its catch-up after the handshake: over
  MPEG-TS, and with Chromium, there was no step after the first second.
- GStreamer 1.22 (`webrtcbin`, libnice 0.1.21) got its answer and then failed in ICE, with each of three H.264 profiles. libnice
  gathers no loopback candidate, and its checks from another interface to our only candidate, 127.0.0.1, got no response.
  A local encoder is now also offered the machine's other IPv4 addresses. One wildcard socket would not tell str0m the
  destination of a datagram, so each candidate has its own.
- The same client then failed in DTLS, because its certificate is RSA and dimpl, the DTLS of `rust-crypto`, has none. str0m's
  `openssl` backend would add a C library to every host's build, so the error and the manual name ECDSA instead.
  1.26 fails likewise. With the DTLS plugin of 1.28, whose certificate is ECDSA, 1.22 published all three profiles. Its lip sync is
  unverified: in that mixed installation, the RTP time of the sender reports ran at twice the wall clock, and the host follows them.
- GStreamer's `mpegtsmux` after `h264parse` with `alignment=nal` writes one PES packet per NAL unit, and gives every slice but the
  first the time of the next picture. No frame was published. `first_mb_in_slice` now decides before the time does.
- OBS 29's recording output and libdatachannel 0.24 worked unchanged. OBS's default bitrates exceed those of the example tracks.
