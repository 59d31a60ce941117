# Waiting pictures

Testers showed five ways in which a reader never got a still picture. In each, one event set a flag, one request cleared it, and the request or its answer was lost or never made.

## Decision

A video stream with readers needs a picture while a subscriber awaits a keyframe, its newest input was not sent, or an edit has started or ended since its last picture.
The publisher derives the last two from its state, as it does before it announces a still picture. Only a sent keyframe ends the first. Under a `blank`, only the first counts.
Once the encoder has been idle for 500 ms, it is asked at intervals that double from 1 s to 8 s. Subscribers repeat their requests likewise, through any reachable supplier.

| Option | Why not |
|---|---|
| Set the flag at each further event | Each tester had found another such event |
| Let the stage encode its last picture again | After a `clear`, that picture was captured under the edit. For a skipped picture it would be safe, and would also serve encoders that hear no request; not built |
| Replace all three keyframe flags of a stream with the derived need | Two of them choose between the encoder and the stage while frames flow, which the need does not say |
| Keep idle streams at relays without repeated segments | A subscriber that joins later would know no supplier |

## Result

`each_reader_has_the_current_picture_10_s_after_the_last_fault` mixes edits, skipped and late pictures, crashes of the stage, ignored requests and cut links, with one subscriber that has no link to the publisher.
The earlier code failed its first seed.
The new code passed 1,000.
