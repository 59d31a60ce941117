# Takes on the compositor page

## Problem

A scene that replaced a source and its subscription left the slot empty for 0.3 to 1.3 s and the mix silent for 0.3 s. The page plays
350 ms behind the session clock, but applied an unsubscription when it arrived. It discarded 350 ms of the outgoing source, and the
successor's first frame was not due for another 350 ms. With `delay_ms=2000` the gap was 2 s.

## Options

| Option | Result |
|---|---|
| The routes keep an outgoing subscription until its successor flows | Not built. Each take doubles a viewer's load for a moment, and a host would deliver frames after its unsubscription, against P8 |
| Every change applies when the program's timeline reaches it | Not built. A cut to a standby source and a removal for privacy would wait for `delay_ms` |
| The page plays out what it has received, then holds the picture, until the successors are due | Chosen |

The cost of the choice is a pause between the outgoing source's last frame and its successor's first: the transit time of a frame
plus the time that the change takes to reach the publisher. It was measured on loopback only.

Two 720p sources with a keyframe every 8 s, three hosts on loopback, four takes that replace both subscriptions:

| `delay_ms` | Request to new picture, ms | Empty display frames | Longest picture interval, ms | Longest silence, ms |
|---|---|---|---|---|
| 350 | 330 to 386 | 0 | 34 to 52 | 0 to 5 |
| 2000 | 1980 to 2036 | 0 | 39 to 51 | 0 to 5 |

Three changes of rendition in the same run had no empty frame, and picture intervals of at most 85 ms. They needed no change in the page.

## What counts as a take

The page sees two compositions, not the operation. A change is a take if it adds a track to the program. Only then may the tracks
that it removes stay, and a slot only if a new one overlaps it. So a lone `unsubscribe`, also during a take, and a `remove_track` are immediate.

A slot used to stay only while the slot over it lacked a picture. In a take with one standby source and one new one, the standby
source's area was then empty until the other was ready.

The picture does not wait for voices, since a voice that sends nothing would delay each take. Outgoing voices wait for both.

## One socket for each kind

Each track had a worker and a WebSocket, which started when the composition named the track. A publisher sends a new subscriber's
keyframe within tens of milliseconds, so the page could miss it and had to request another. The page now reads all video from one socket, and
any frame starts a source. A page with `slot` keeps a socket for each track, so that ten such pages do not each receive everything.

## Edits of held pictures

A director listed only settled edits for a held picture, and only to subscribers. A publisher that hangs gives no verdict for 2 s, and an outgoing
source has no subscription. It now lists pending edits too: hiding a held picture for an edit that is later refused airs nothing wrong. A host
without the subscription gets each hiding edit as a `blank`, so it learns no region. It asks for 3.5 s, which costs 14 small queries for each take.

## Layouts that are no longer current

While a layout waited, a source that moved kept its old crop for up to 2.5 s. It now has the new crop and chroma key at once. After a restart of the
daemon, the layout from before the outage counted as outgoing and aired live pictures. The page now drops its slots with the connection.

## A short hang of the daemon

The page took 1 s without a message for a hang, but the clock comes only every 250 ms. A hang of 0.6 s emptied the slots in one of six observations,
with `delay_ms=2000` for 1.9 s. The timeout is now 1.3 s; six further observations had no empty frame.

## The host's own voice

The manual added the microphone in OBS, where no `mute` reached it. The page now mixes the host's own tracks from `/v1/published-frames`, on the
clock of its pictures: 8 beeps came from 3 ms before to 7 ms after their numbered frames, as on a subscriber's page. The cost: that voice stops with the daemon. Hearing oneself 350 ms late hinders speech, so `bus=monitor` omits it.

## Black lines at a crop

The publisher blackens every chroma sample that a `crop` edit cuts, and the page sampled those. Stretching the part 4 pixels inside the crop over
the slot moved a mask's edge by 4% of a small crop, and would have moved the picture at each change of rendition. The page fills that margin instead.
