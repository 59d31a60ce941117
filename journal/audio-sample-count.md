# The samples of an output

## Problem

Editors and PCM files count samples, while video keeps its timestamps. Four bugs each added or removed a little at every pause, up to 4 s in 5 minutes.
Each padding rule looked only at the interval between two frames.

## Decision

One counter sums the durations of all written frames, in nanoseconds; rounding AAC frames to microseconds would lose 150 ms an hour at 44.1 kHz.

| Samples against timestamps | The output |
|---|---|
| Lack half a frame, in a pause or after a loss | Pads with the background noise, or with silence |
| Lack over 60 ms, at an interval of as much between two frames | Pads with silence |
| Lack some within continuous sound | Waits for a pause |
| Exceed them by 60 ms, in silence | Drops silent frames |
| Exceed them within sound | Keeps every frame, and pads less later |
| Differ by over 1 s, or 10 minutes in a recording | Starts counting again, so a stalled reader gets no backlog |

## Not chosen

- Padding by sequence numbers sees neither DTX nor a stall of the encoder.
- Deriving each PTS from the count would end the alignment of outputs by session time.
- Resampling would replace every source frame.

## What remains

A difference within continuous sound, as from drift or an encoder's initial burst, stays until the next silence. The manual's conversion corrects it with `aresample`.
