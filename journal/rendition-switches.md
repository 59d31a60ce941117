# Rendition switches and keyframes

## Problem

With a rendition for each slot size, every take moves hosts between the renditions of most tracks, in both directions at once.
The mechanism of 0.2.2 was built for a rare downgrade in overload. On the codec model it met the gates of `real-show`, but:

- each run missed 5 to 15 frames, all where a small keyframe overtook the last frames of the larger rendition;
- a slot that grew to the source waited about 2 s for the encoder's IDR picture, and a new viewer of the source 1.4 s;
- the first subscriber of a track without readers waited for that picture too, because the stage was not decoding.

The state was also spread over flags in four files, and a second plan within one switch had its own rules.

## Options

| Option | Result |
|---|---|
| Overlap both routes, and let the subscriber choose (0.2.2) | The old frame can arrive first, which makes the keyframe a duplicate. Two routes that exchange subscribers wait for each other. Kept only where an encoder must supply the keyframe |
| List in each segment the subscribers that have left | Exact for each subscriber, but the source's frame leaves 17 ms before the stage's keyframe, so it would have to wait for the stage. Not built |
| **All routes of a track change at one frame** | No overlap, so no extra capacity. Chosen |

The publisher keeps only each stream's current and planned route, and derives from them who moves. A reverted or repeated plan
therefore needs no rule. A plan that arrives during a switch waits until every stream has sent the switch's frame.

The first segment after a switch has `is_handover`. The subscriber holds its first frame until the predecessor has been delivered,
up to an age of 250 ms. The 370 ms for which a stream waits for its own gaps would be past the playout time whenever the stage left
that predecessor out.

### Viewers of the source

A temporary rendition for one viewer needs a route, and so a director. Instead the stage encodes rendition 0 until the next IDR picture,
as it does after an edit. That changes the bytes for all subscribers of the source, so only a host with a slot, or a change of rendition,
triggers it: one recorder's join must not degrade another's recording.

An encoder with only recovery points can never resume after the stage, so at first the publisher refrained once it had seen one. A slot that grew to such a source then
had no picture for 1.7 s. The exception also depended on timing: a page that opened before the first recovery point still got the stage's pictures, which failed a test on
a fast machine. Now the rule has no exception. It costs a second encoding of such a source for as long as it has subscribers.

At first it was not done while the stage had reduced its size for lack of CPU time either. On real processes with a keyframe interval of 10 s,
two stalls of 350 ms then left a slot that grew to the source without a picture for 4 s, and a joining host for 7 s. Now such a stage
refrains only if a subscriber already decodes the source. The publisher's own page gets the reduced pictures too, until the IDR picture.

## Measurements

`trackmesh lab run real-show --engine sim`, on the codec model with keyframes of 250 ms of the bitrate.

| Change | Seeds | Missed frames | Video p99 (ms) | First picture p99 (ms) |
|---|---|---|---|---|
| Overlap | 6 | 5 to 15 in each | 122 to 139 | 243 to 299 |
| One frame for all routes, and the hold | 1001 to 1004 | 1, 0, 0, 0 | 121 to 134 | 233 to 274 |
| Periodic keyframes of derived renditions every 10 s instead of 2 s | 1001 to 1012 | 8 and 5 in two seeds | 100 to 118 | 234 to 276 |
| A returning host awaits its earlier frames | 1001, 1009, 2001 to 2020 | 2 in seed 2019 | 103 to 118 | 243 to 285 |
| An earlier segment may arrive late; the model now has the final stage's smaller keyframes | 3001 to 3020 | 0 | 103 to 111 | 193 to 253 |

Fewer periodic keyframes lowered the full quality share from 99.3% to between 98.9 and 99.3%; the cause was not traced. Without any, a recording of a
rendition could not seek.

## What failed

- A stream first adopted its route as soon as its queue reached the switch's frame. With B-frames the next switch then replaced
  the keyframe request that the stage still held, and a subscriber started at a dependent frame. Adoption now waits until that frame leaves.
- The remaining missed frames looked like a hold that was too short. The traces showed hosts that the planner moved away and back
  within 160 ms. The returning segment moved the relay's cursor past the frames of the earlier route, which were still queued.
- In seed 2019 a host got its second route before its first, whose parent had hung, and never asked for the first route's keyframe.
  The cursor can now move back until it has released a frame. The model changed at the same time, so that seed does not prove the fix.
- With default renditions, removing a declared one renames a stream instead of ending it. Resetting such a stream flagged a gap although
  the stage continued it, so only a stream with its own encoder is reset.
- After a pause of the publisher's host, pictures waited for the encoder's IDR picture. The stage already decoded frames that were too late to send,
  but ingest dropped those that it read while the host verified its clock. It now waits for the clock. The stage's timeout could also
  expire during the pause, and the burst counted as a lack of CPU time.

## The rules in 0.3.0

If a host draws the source itself in a slot, the stage answers its join or request by encoding that stream until the encoder's next IDR picture,
for all its subscribers. A change of rendition does the same. Other subscribers of the source, such as recorders, cause no such pictures, and wait for the encoder.

Where a rendition has its own encoder, or the stage is unavailable, a subscriber keeps its old route until the new rendition's keyframe:
up to 2.5 s for an upgrade and 500 ms for a downgrade.
