# Frames whose timestamps lead the clock

## Problem

A frame could reach readers 10 s before its timestamp. After a stop without a report, the directors then had to assume 12 s of unknown
frames, or accept an edit for frames that a local reader already had.

## Options

| Option | Result |
|---|---|
| Refuse every lead | Breaks B-frames, whose references always lead |
| Hold every frame until its timestamp | Each B-frame waits for its later reference: 100 ms more at 30 frames/s, and past the deadline below about 10 frames/s. Not built |
| Hold before the edits are decided | Would also delete the ledger's `delayed_targets`, but the publisher could no longer answer a frame with its result. Not built |
| **Hold in the output queue; a due frame releases those before it, up to 500 ms early** | Chosen. B-frames get no added delay, and the stage can work during the hold |

A lead over 2 s is refused. A frame that would block its successors beyond their deadline is dropped, so one wrong timestamp costs one frame.
That also drops a reference that is over 890 ms ahead of its B-frames, as with three B-frames below about 3.5 frames/s.

The hold of a restarted publisher covers 2 s, so the observation that reported each track's greater lead was deleted.
Restating its tests showed that a rejoined subscriber remembered its last timestamp instead of its greatest, which differ with B-frames.
