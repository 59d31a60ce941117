# Silence gate

## Problem

A voice cost its full bitrate while nobody spoke: OBS never enables Opus DTX, and ffmpeg's MPEG-TS muxer aborts on DTX packets.
A second path doubles that cost. The gate must never cut music or quiet speech, and no reader may take it for a loss.

## What is silent

| Option | Result |
|---|---|
| Packet size | Finds only digital silence in VBR, and nothing in CBR. Not built |
| Level above an adaptive noise floor | The floor rises to any steady signal, so it cuts a held tone or chord. Not built |
| A fixed level | Low enough for quiet music, it passes every real microphone's noise. Not built |
| **500 ms of one spectrum, below -42 dBFS, without a tone** | Chosen |

The detector decodes Opus and AAC at the publisher, and compares 13 bands of each 21 ms window with the mean of the current run.
Any change ends the run in its own frame, so no lookahead adds delay.

The first version found tones only as peaks in the mean spectrum, and gated a 55 Hz tone in all 225 possible frames: its peak is in
bin 1, which has no lower neighbor. A slope of 13 dB within 3 bins now counts too. As a condition on the finished run it
left only 0 to 33% of the clip silent over digital silence, because the last trace of a word stayed in the mean. It now restarts the run.

`crates/media/src/decoding_tests/silence.rs` has four encoder settings, synthesized speech and ten signals that must pass. The first version, with Opus at 64 kbps:

| Speech, noise (dBFS) | Silent frames; pauses beyond 500 ms are about 53% | Loudest speech in a silent frame |
|---|---|---|
| -21, none | 53% | None |
| -21, -60 | 53% | None |
| -21, -45 | 47% | None |
| The same with 10 ms frames | 41% | -45 dBFS: the first frame of an "f" |
| -51, -60 | 53% | -68 dBFS |
| -66, none | 41% | -84 dBFS |

No recording of a real room or instrument was tested. Mains hum counts as a tone, so such a microphone is never gated.

## What is sent

One frame in 200 ms, with the frame type `Silent`. The omitted frames keep their sequence numbers, and the frame chain skips them, so
the next frame has no `gap` and nothing is repaired. Sending none would end the stream's activity at its relays, and with it the fast heartbeats.

That frame is the encoder's own. A packet of digital silence would reset the band energies from which CELT predicts the next frame,
which by the decoder's prediction coefficient would fade the first word in over about 60 ms (derived, not measured). Pages therefore
decode the silent frames and play nothing. An output cannot do that for its reader, so it loops the last 250 ms of noise.

Under a `mute` nothing is omitted, because the pattern would show when the host speaks. Clients of `/v1/publish` must ask for the gate:
they may send payloads that only happen to decode as silence, and expect each to arrive.
