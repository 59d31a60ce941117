# Where the talent's Mute and Hide are kept

## Problem

Each browser kept its own Mute and Hide, and each connection replaced any other. A crash forgot a mute, and a computer whose network returned
replaced the phone on which the guest had muted: 9.4 s of sound aired in 10 s.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| IndexedDB with strict durability | Survives a crash, but no other device sees it |
| Reconnect only while the track has no source | The phone may be closed by then, and a page cannot tell its own stale socket from another's |
| A flag on the first connection after a click | A guest clicks Go on air again while offline, and that click would win minutes later |
| Order the clicks by time | A sleeping laptop's monotonic clock makes an old click look new |
| **A versioned record for each track at the host** | Chosen |

The record has an owner and `is_hidden`, and is saved beside the key. A request states the version that the page knew at the click. If that is out of date,
it can still hide, but neither show nor claim. A page adopts `is_hidden` from any device, and only its own click undoes it there. The local copy
remains, so Mute works without a connection.

Encoders have no record. A page that lost its track to one while disconnected stays off, unless the track is hidden: an encoder that reconnects by itself must not undo a mute.

## Cost

Go on air takes one more round trip. A Mute that never reached the host is known only to its own browser, where a crash within seconds can lose it; that page then starts off air.
