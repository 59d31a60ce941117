# Leads on encoders and outputs

An independent tester (a model) listed these without a reproduction. Each was compared with the code and the journal of 0.2.1.

| Lead | Outcome |
|---|---|
| The `fifo` muxer resumes at a P-frame without `gap` | [Fixed](bugs/udp-outage-reveals-blanked-picture.md), also for a multiple of 16 pictures |
| Each oversized frame gets its own error | Fixed earlier: `has_same_cause` ignores that detail |
| Opus without valid headers gives no warning | [Fixed](bugs/invalid-audio-not-reported.md) |
| One late audio datagram ends lip sync; six jumps count as faster than real time | [Fixed](bugs/ingest-misreads-time-jumps.md) |
| ffmpeg over WHIP loses pictures despite NACKs | [Fixed](bugs/whip-audio-nack-defeats-video-repair.md) |
| `/v1/publish` after ingest steps back | [Fixed](bugs/default-timestamp-steps-back.md) |
| Names are compared without NFKC | [Fixed](bugs/host-api-name-spelling.md) |
| Black for a wide picture has another size | [Fixed](bugs/black-has-other-size-than-wide-picture.md) |
| An SSRC change was never tried | [Fixed](bugs/whip-ssrc-change-and-time-jump.md) |
| A stalled reader keeps 2,048 frames in memory | Read, not changed. All readers share that ring, so it is bounded, at 25 MB for 5.5 Mbps. No frame is wrong |
| An `indeterminate` mute of a dead publisher is missing from subscribers' `/v1/edits` | Not run. Edits reach subscribers in the publisher's log, and no frame of it airs meanwhile |
| A buffering encoder's first audio frames lack lip sync | Forced, see below |
| SPS and PPS only in the SDP, HE-AAC, VLC, real OBS | Not tried |

## The first frames of a buffering encoder

ffmpeg's first batch of audio arrives up to 700 ms after the pictures of the same time. Those pictures have been published by then, with timestamps that are
past the deadline for the audio. Nothing before that batch shows that it will be late. Lip sync would therefore need every encoder's video to start with a delay of the 2 s that buffering may add,
or that audio to be dropped. The host [delivers it late](encoder-ingest.md) instead, once for each rise of the buffering.
