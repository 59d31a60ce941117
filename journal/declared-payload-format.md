# Declared payload format

## Problem

Synthetic frames must pass a `mask` unchanged, and pictures must not. The host told them apart by signatures of a dozen formats and by
pixel statistics. Pixels compressed with gzip passed a full mask in 49 of 49 frames, and so would any encrypted or unknown format.

## Options

| Option | Result |
|---|---|
| More signatures | Cannot work: good compression looks like random filler |
| A format in the manifest | The crew would state what only the publishing client knows |
| Refuse undeclared payloads | Breaks every client that uses no edit |
| **`?format=opaque` on the connection** | Chosen. Only a false statement leaks |

H.264 is still recognized by its bytes. That is no risk, because both undeclared formats are withheld under an edit: a mistake only decides whether
the stage tries to decode.

An undeclared frame after a `clear` may be predicted from a hidden one. Letting it pass would have kept old test clients exact at a `clear`,
but brings back the leak of H.265 and VP9. So such a stream waits for a flagged keyframe, and the error names the declaration.

This deleted `video_signature.rs` (159 lines), `synthetic_payload.rs` (64) and six of the gate's fields.
