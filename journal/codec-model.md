# A codec model for the lab

## The problem

`real-show` has 80 sources of 1080p30. The real stage takes 0.2 to 0.7 cores for each, so neither engine can run it, and the simulator must stay
deterministic. But the lab's frames were opaque: hosts made no stage job for them, so no scenario exercised renditions, switches or masks.

## Options

| Option | Result |
|---|---|
| One synthetic track for each slot size | The first estimate, with 100% on time. It omits the stage's delay and every switch, where all remaining faults turned out to be |
| Declared renditions with their own synthetic encoders | Existed. The host decides nothing, and keyframes come when the scenario says |
| A switch in the host for synthetic frames | Not built: it would test other code than users run |
| **Answer the stage's jobs with a model** | Chosen. The host cannot tell it from the real stage |

A synthetic picture starts as an H.264 access unit does. Its header states its frame, size, reference picture and the number of regions that its job hid.
The simulator schedules each result. The process engine runs `trackmesh lab run-codec-model` as the host's stage, through the same pipes.

The checker follows references instead of keyframe flags. So it found freezes in which no frame is missed: a viewer that moved to the source got up
to 600 ms of pictures without their reference. It also requires each picture to hide exactly its masks and crops, and a source picture not to be
predicted from a hidden one.

## Calibration

Natural video at 1080p30, through the pipes of `trackmesh stage`, on a busy machine. Times are p50 / p99 in ms.

| Job | Real stage | Model |
|---|---|---|
| Decoding only | 8.6 / 19 | 9 / 18 |
| 180p | 9.9 / 20 | 10 / 20 |
| 360p and 180p | 13.7 / 27 | 13 / 26 |
| All three | 26.8 / 56; after tuning 16 / 40 | 25 / 50 |
| 1080p, as under a mask | 20 to 21 / 35 to 53 | 25 / 50 |
| Keyframe, in ms of the bitrate | 100 to 170 | 140, at most 185 |

The model keeps the slower figure for 720p, since a host also runs a game. It has no CPU contention, start-up time (50 to 125 ms), B-frames, scene cuts or skipped pictures.

## What it showed

`real-show`, with the first model (17 ms for all three renditions). The first row has six seeds, the next three have two.

| | Missed frames | Video p99, ms | First picture p99, ms | Full quality |
|---|---|---|---|---|
| Keyframes of 250 ms, every 2 s | 5-15 | 122-139 | 243-299 | 99.2-99.5% |
| Only on request | 5-8 | 103-105 | 273-283 | 99.5-99.6% |
| Keyframes of 150 ms every 2 s, at 92% of the bitrate instead of 95% | 4-11 | 99-104 | 237-282 | 98.3-98.4% |
| Keyframes of 150 ms, only on request | 1-3 | 95-96 | 210-212 | 99.7-99.8% |

Each missed frame that was traced was the last one of a larger rendition, which the small keyframe of its successor overtook. Subscribers now wait for it,
renditions have a periodic keyframe every 10 s, and the rate control fills 95%. [Where the time goes](where-the-time-goes.md) has the result.

## Wrong guesses

- Encoding time in proportion to the pixels gave 44 ms for 1080p, and the host then rightly treated its stage as overloaded. The real stage takes 21 ms.
- The first model took one job at a time. The real stage decodes one picture while it encodes another, which matters at 25 of 33 ms.

## The demo

The demo uses the real stage. The lab encodes one keyframe interval of a test pattern for each track, and repeats it. Readers decode each rendition, read the
picture's position from a progress bar, and check that masked areas are black.

Decoding on the readers' tasks failed with 16 hosts at 720p: frames were read seconds late, which broke P2 and P3. Each reader now has a decoding thread, and 720p needs three
cores a host. Six hosts at 15 frames/s on two cores missed up to 147 frames in two of four runs, so that machine gets five hosts at 10 frames/s.
