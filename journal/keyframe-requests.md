# When to request a keyframe

## Problem

A lost frame froze its picture for 400 to 467 ms: 370 ms until the frame could no longer arrive, up to 10 ms for the timer, the request's path, and the wait for the next capture.
The limit is about 150 ms. But a request before 370 ms is a guess, and each keyframe is a burst on every relay.

In a trace of `real-show-wifi`, a guess was right this often, counted by subscriber:

| A frame is missing at the age of, ms | 170 | 200 | 230 | 260 | 290 | 320 | 345 |
|---|---|---|---|---|---|---|---|
| It or one of the next is lost | 3% | 5% | 8% | 12% | 19% | 29% | 39% |

So no age makes the guess good, and what matters is the cost of a wrong one.

## Options

100 hosts of the real show, of which 25 hang after a warm-up of 6 s; 2 seeds.

| Request | Missed frames | Median freeze, ms | Keyframes delivered |
|---|---|---|---|
| At 370 ms, every 500 ms | 122 | 550 | 308 |
| The same, every 250 ms, and naming the frame | 117 | 533 | 285 |
| Also at 230 ms, if a later frame is complete | 110 | 450 | 351 |
| Also at 230 ms, if any frame is known to be missing | 276 | 250 | 600 |
| Also at 230 ms after the parent fell silent | 240 | 283 | 666 |

I expected the last two to win, since the keyframe is then ready when a supplier is found. They double the missed frames: the longest freezes are at
publishers with a full uplink, which get all those requests at once.

24 hosts of `real-show-wifi`, 5 seeds of 15 s. Missed frames differ by a factor of two without any cause.

| Early request | Missed frames | Median freeze, ms | Keyframes delivered |
|---|---|---|---|
| None | 61 | 426 | 449 |
| At 250 ms | 83 | 333 | 741 |
| At 250 ms, one a second for each stream | 104 | 353 | 649 |
| At 200 ms, one a second for each stream | 56 | 340 | 906 |
| At 30 ms beyond the recent maximum age, within 200 to 300 ms | 85 | 313 | 838 |

An adaptive age saves few keyframes, so the age is fixed.

## The rules

- A subscriber asks at 200 ms if a later frame is complete. The publisher answers one such request in 2 s for each stream, so they add at most the keyframes of a usual encoder.
- An early request never makes the stage replace an encoder's pictures, because recordings would lose source pictures although no frame is lost.
- A request carries the capture time of its frame as the message's origin time. The publisher ignores it if a later keyframe has left.
- A subscriber may send 4 requests 250 ms apart, and then one a second. One that loses every third frame costs the others one keyframe a second instead of two.

On seeds 9101 to 9105, `regional-outage` froze for 133 to 500 ms instead of 467 to 1,400 ms. That build also had the changes to segments, leases and estimates,
and the share of these rules was not measured.

## What remains

One lost frame of a rendition now costs 240 ms on links of 20 ms, at 25 frames a second. It still costs about 400 ms in two cases:

- The stream had an early request in the last 2 s. That is usual on Wi-Fi, where the median freeze stays at about 400 ms.
- A viewer gets the source of an encoder that ignores requests. Only the stage can help, and by the table above most replacements before 370 ms would be needless.
