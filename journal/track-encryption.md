# End-to-end encryption of tracks

Media was encrypted per link, so a host could relay only what it was allowed to read, and relay nodes could read everything. A relay could also
rewrite a segment or an edit page, which it encodes again from its own copy of the log.

## Frames

SFrame (RFC 9605) from the `sframe` crate, on `ring`. A test checks the RFC's vector for the cipher suite.

| Option | Bytes a frame | Decision |
|---|---|---|
| AES-128-GCM with the SFrame header | 18 to 21 | The header repeats the segment and frame number of the fragment |
| **The same, with the header only in the associated data** | **16** | Chosen |
| AES-CTR with an HMAC tag of 8 or 10 bytes | 8 or 10 | Would save 2.4 to 3.2 kbps of an audio copy. The crate's `ring` backend lacks it, and video would need a second pass or a second suite. Not built |
| A signature on each frame | 64 more | Would stop a subscriber from forging, for 26 kbps on each audio copy and a verification for each frame. Not built |

## Keys

| Option | Consequence |
|---|---|
| A key for each track, sent to each subscriber | A private host has no link to its publisher, and a paused one misses changes. It needs requests, forwarding of them and retries |
| Keys from the directors | They would enter the log, and a change would need a director |
| **A fresh key in each segment, wrapped for each subscriber** | Chosen. A frame already waits for its segment, which is already repeated, repaired and requested, so a key change has no state of its own and costs no frame |

The publisher starts a segment when its readers change, so an unsubscription does not wait for the planner. A wrapped key is the key XOR an HMAC
of a random salt under the pairwise X25519 key: 16 bytes. The segment's signature authenticates it. AES-GCM-SIV would take 32 bytes, and a
segment with 39 subscribers would then need a second datagram. A pad from the incarnation and the segment number would repeat after a restore.

Hosts that may not link now learn each other's public key, which gives no address. A renewal carries the keys of the hosts that joined during a pause.
The price of static keys is that a stolen host key opens recorded segments.
Since `signaling-budget.md`, the key changes only with its readers, and is wrapped for groups of them.

## Segments and edit pages

The first idea was to put a hash of the edits into each frame's associated data. That protects frames, but the log also blanks held pictures and
settles verdicts, and one forged page would spoil a copy for good. A MAC under the track's key fails too: a relay could not answer requests from
its own copy, and a shed subscriber has no current key. So the publisher signs, and every host verifies.

XEdDSA signs with the X25519 key that directors already distribute, so no stored request changes. A page has the log's signed head with a digest of
the live edits, which replaces their count. An XOR of hashes would be cheaper to update, but 257 true edits suffice to forge it. A tree of two levels
hashes only the changed blocks. At two edits a page, an edit costs 124 bytes instead of about 76.

## Forged fragments

Only a complete frame can be authenticated, and by then its fragments have been forwarded. So the sender of a forgery may be honest.

| Option | Consequence |
|---|---|
| Ignore the sender for a time | A whole subtree leaves its honest parents, and the forger repeats that at each expiry |
| Authenticate each frame before forwarding it | Adds a frame's transfer time at every hop, and a relay has no key |
| **Authenticate first only for a peer that sent a forgery** | Chosen. A wrong suspicion costs only that delay on one link, so it can last 60 s and cover every sender of the frame |

Reading the receive path as a forger would found three more ways to end a stream with one datagram, each now with a test: a later incarnation reset
the stream, a far frame number moved the cursor past all true frames, and a fragment with another length or segment made the true ones contradictions.
A host can still flood a window, or withhold edit pages while it passes frames.
