# Isolated recordings

## Problem

A recorder host with ffmpeg got 4 of 8 cameras at 640x360, changed size in mid-file and ended with its daemon. Only the publisher has the source
whatever the network does, and nothing started a recording there.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| How the crew starts it | Two manifest operations | A message to the host: it needs its own persistence, retries, author and history |
| How the crew sees it | The host reports it as an entry of the [incident log](incident-log.md) | A field of the measurement: it is gone when the host exits, which is when the crew looks for the files |
| Files | One stream for each track | One for each host: ffmpeg ignores a stream that starts late, a PMT holds 11 of 16 tracks, and a new track would cut all |
| Container | The MPEG-TS of `/v1/output`, which applies gain, black and silence, and decodes up to any truncation | Fragmented MP4 opens in more editors, but needs a second muxer and a new header for each change of size or black picture |
| Segments | One stream, cut before a keyframe, with tables at each cut. `cat` restores it | A new muxer for each file restarts continuity counters and the audio converter |
| First picture | The encoder's next keyframe, or the stage's after 10 s | The stage's at once would replace the source's pictures for every subscriber. The output's black after 3 s has a default size, which editors take for the file's |
| Slow disk | A thread and a queue of 32 MiB for each track; then drop until a new file | Waiting would stall the reader, and lose frames in mid-file without a report |
| Full disk | Stop at 256 MiB free | Writing until `ENOSPC` would also fail the broadcast software's files |

A PTS has 33 bits and wraps every 26.5 hours, so the file's name carries the whole session time of its first frame.

## Speech that no program has

The frames of a break are on the publisher's monitor bus, which an output already skips. Received talkback is never among a host's own frames.
The crew's microphone is, at its own host: it is not recorded while performers hear it and no broadcast uses it, nor for its input delay
afterwards. A start without a host skips hosts that have only such audio.

## Found by the tests

- A file's start that was queued before the queue filled up cleared the report of the slow disk. A start now counts only while half of the queue is free.
- On a loaded machine the masked pictures of a 320x180 source were 160x90 and 80x44: the stage shrinks them when it lacks CPU time, and the recording has the same pictures as the subscribers.
- In one of the runs at a load average near 100, unedited pictures also shrank. A recording that had turned black asked the stage for a keyframe, as an output does, which is the likely cause. It now asks the encoder.
- On a real file system of 300 MiB that another process filled, the recording failed, was reported and resumed in new files. The subscriber skipped none of 1,613 frames.
