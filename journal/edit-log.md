# Long edit lists

In 0.1.3 each segment listed all edits of its track, scheduled ones included, and each change started a segment. With 450 masks
for an hour later, a publisher on 3 Mbps delivered nothing for as long as it was observed. The director refused the 513th edit,
a `mute` too, and an edit reached no subscriber until the next frame.

## Between hosts

| Option | Consequence |
|---|---|
| Segments list only near edits | Uncleared gains and crops stay near for good, so the list still grows |
| Each segment has a delta | A segment has the route and goes to the backups too: an estimated 400 bytes twice for each frame at 50 edits a second |
| Deltas inside frames | Relay nodes do not assemble frames, a lost frame loses its delta, and a silent encoder sends nothing |
| Subscribers get edits from the directors | The publisher's decision would race with its frames, and P5 would not hold for a repair |
| A log per track; frames name its version | Chosen. Under 100 bytes for each edit and copy, and 1 byte on a frame of a track without edits |

An edit enters the log before the first frame at or after its target, so any later version gives a frame the same edits. A host
therefore keeps one copy and no history. Only a removal can change an old frame's edits, so each page has the timestamp below which a
frame is dropped instead. A subscriber's evidence for a verdict is that copy. The publisher keeps an edit in it until the verdict is committed.

The log drops old removals. A copy that has followed it to its head has every live edit, so equal counts prove equal sets, and no hash is needed.
Edits enter 30 s ahead at 400 a second, so that 10,000 with one target need no burst. A backfill repeats the recent pages, which saves an
orphan a round trip without a constant second copy from its backup.

## Between director and publisher

That left the control connection. Each edit cost the publisher two acknowledgements and a report, about 270 bytes ahead of all media. In the simulator:

| Case | One message each | Batches, paced by count | Batches, paced by size (chosen) |
|---|---|---|---|
| 1,500 edits in 1.5 s, uplink of 1.5 Mbps | 471 frames missed, P6 broken | 0 | 0 |
| 500 edits a second through a director outage of 5.7 s | Not run | 537, freeze of 5 s | 37, all during a link fault before the directors return |

Pacing by count failed because the publisher repeats its uncommitted decisions every 250 ms. The cost of pacing by size is time: an uplink
of 1 Mbps reports about 220 decisions a second, so in the second case, which exceeds the API's rate limit, 1,571 verdicts were still pending at the end.

Two bursts remained, both when the directors return to 300 or 400 waiting edits. Their messages took a 2 Mbps uplink for 100 ms or more,
ahead of the heartbeats, so peers suspected the host and their repairs prolonged the congestion.

| Burst | Change | Longest freeze of two campaign schedules |
|---|---|---|
| Each near edit was its own message to the publisher | After 16 above the session's rate limit, they wait for its answer. `blank`, `mute` and `clear` never wait | 550 and 550 ms, now 100 and 50 ms |
| After the publisher's restart, each edit was its own query to every performer, and its own answer | Queries wait for the previous answer, then share messages | 600 and 1,700 ms, now 0 and 50 ms |

Pacing the queries was rejected by reasoning: the restarted publisher withholds the track until all of those edits are settled.

## What a frame lists

Gains add up and crops intersect, so no uncleared edit supersedes another. Merging them by default would break P4 for a reader that looks for
an ID. So `/v1/frames` lists all, which is the one cost that grows with the edits in force, and merging is an option. Frames share a persistent map.

## Limits

Memory cannot be bounded while every scheduled `blank` keeps its own ID and target. So at twice the limit, a `blank` that an uncleared one
covers returns that one, and an uncovered one needs a target within 10 s. A cut that is needed now always works.

## Real processes

Three directors and six hosts on loopback, uplinks of 3 Mbps, one track of 600 kbps. After 10,000 scheduled masks, 50 edits a second continued through
a new subscription, the kill of a relay, the kill of the leader and a restart of the publisher. No sequence number was skipped, and each of 7,682
frames had exactly its edits, up to 587. The new subscriber's first frame took 105 ms, and the restart left a gap of 0.6 to 0.8 s. With the encoder stopped,
a `blank` reached `/v1/edits` of a subscriber 152 ms after the request.

## The rules in 0.3.0

An accepted edit enters the log 30 s before its target, and leaves it after its `clear`. Requested changes use only idle uplink beyond the first
four datagrams. While the encoder is silent, segments without frames carry the version. A subscriber that has lost its route may still hold a picture,
so the publisher sends it the changes directly. Updates to the publisher and its decisions travel in batches, and the decisions take at most 5% of its uplink.
