# Suspected bugs of edits, pages and crew commands

Each came from an independent tester (a model), who had seen it once or had only read the code. All were examined by reading today's code and tests.

| Suspicion | Result |
|---|---|
| `update_track` keeps a moved rendition's gate and decoder | Fixed earlier: `update_descriptor` resets each stream whose name changes |
| One odd keyframe makes H.264 pass a mask | [Fixed](bugs/mask-on-undecodable-video.md) |
| A leading timestamp delays a `blank`, also through the bound that tracks inherit | [Fixed](bugs/leading-timestamp-delays-blank.md) |
| Undetected loss or a frame over 2 MiB reveals a blanked picture | Fixed for [the stage](bugs/stage-decodes-across-loss.md) and for [UDP](bugs/udp-outage-reveals-blanked-picture.md) |
| The last AAC frame before a `mute` overlaps 21 ms of muted audio | True by the format, and not measured. That frame precedes the target, so no edit may change it |
| One `delivered_through` for all publishers | Fixed earlier: a confirmation has a timestamp for each |
| A killed publisher's own reader had a frame without an `indeterminate` edit, and no host was named | [Fixed](bugs/edit-list-hides-exposure.md): the publisher is named |
| "Blanked" shows before its target | [Fixed](bugs/console-blanked-when-uncertain.md) |
| A buffered track forgets a `blank`, or its slide | [Fixed](bugs/buffered-picture-forgets-blank.md) |
| A click that matches a stale manifest saves nothing | Fixed earlier: an empty change is built again from the newest version |
| A drag or a take ignores another producer's change | Fixed for [drags](bugs/drag-undoes-resize.md) and [takes](bugs/take-skips-preview.md) |
| The audio worker is never restarted | Fixed earlier: the next clock message replaces it |
| A delayed or repeated `apply` meets a later session of its name | Fixed for [delays](bugs/change-saved-in-successor-session.md) and [keys](bugs/keys-of-ended-session-evicted.md) |
| `subscribe --standby` resets the priority | [Fixed](bugs/subscribe-reverts-priority.md) |
| Edit IDs repeat after a restore, at over 1,000 edits a second | Fixed earlier: an epoch skips 100,000 for each second |
| `/metrics` lets any bearer string use the memory budget | [Fixed](bugs/requests-without-limits.md) |
| Six edits that await hung publishers take all of a browser's connections to a replica, and delay a seventh | Not reproduced or changed. The verdicts stay right, and the tester measured 566 ms. A fix needs a request that does not wait for its verdict |
| A page showed unmasked pictures just after a pause of 2 s | Not reproduced. Pictures are rendered 50 ms ahead, so those from before the pause precede the mask's target |
