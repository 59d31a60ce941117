# Capture times that the page cannot know

## Problem

The host trusts a stated capture time, so a time that is too late airs what an edit or break hid. The page guessed three of them: the split of a round trip,
the age of a still picture, and whether a late frame had waited. Guessing early instead uses up the deadline of 400 ms: still pictures dated 150 ms back never reached a subscriber 260 ms away.

## Decision

A frame has two values. `timestamp_us` decides its deadline and its playout. `timestamp_error_us` says how much earlier its capture may have been, and the host
treats it like an encoder's measured lateness.

| Source of error | Timestamp | Error |
|---|---|---|
| The session clock | Its lower bound, but at most 25 ms before the midpoint | The rest; 0 for round trips of up to 50 ms |
| A source whose timestamps omit a stall | Remapped after 1 s | The shift, up to 3 s |
| A repeated picture | Now | The age of its capture |

The lower bound alone was rejected by calculation: it counts a guest's whole round trip against the deadline.

An honest age would keep a still slide black after a `clear`. The first idea was to detect stalls of the page and trust the picture otherwise, but a page cannot see a stall of the GPU process.
`applyConstraints` with a minimum frame rate makes Chromium 156 capture again instead: a still tab gave 1 frame in 3 s without it, and 30 with it. This was run only on tabs.
Where it has no effect, repeats keep the picture on air, and after a `clear` it stays hidden until it changes.

## Cost

Frames use up to 25 ms more of their deadline. A guest whose uplink queues for 400 ms is now refused as late, where the wrong clock used to hide the delay.
A source with a remapped stall returns from Mute, Hide or a `clear` later by that stall, until it is opened again.
