# A clear and the delay of an encoder

## Problem

A frame's timestamp is its arrival, and its capture may be much earlier. With x264's default options, 35 of 90 pictures that were captured under a `blank` aired after its `clear`.
A next-frame `clear` that waited for a paused publisher started 1.8 s before its request. Release 0.2.2 also tried to recognize a late encoder on a new connection among
8 stored records for each track, by four rules. That left [two wrong answers](bugs/lateness-lost-at-reconnection.md) and [three more](bugs/paused-host-uses-stopped-clock.md) around restarts.

A source that is delayed from its first frame sends the same bytes at the same times as a punctual one, so somebody has to state a bound.

## The rules

1. The directors commit a `clear` with `min_target`, the time of its request plus any offset. No verdict is earlier.
2. The publisher adds the track's `max_input_delay` and the lateness that it has measured, unless its input states capture times.
3. Each frame has an earliest capture time. It gets every edit that ended after that, whatever the verdict expected.
4. That time is unknown unless the host saw the encoder's start, the encoder continues the track's last verified time within 1 s, or somebody confirms it.
5. The directors never drop a track's last old `clear` of hidden content, so a restarted publisher can apply rule 3.

Rule 3 alone is safe. Rule 2 only makes the verdict true, and avoids withheld frames. Result: 0 of 90 pictures air, and the `clear` after a pause starts after its request.

## Where the first proposal had holes

Each was found by reading, unless it names a run.

| Proposal | Hole | Instead |
|---|---|---|
| The directors fix the target 300 ms after the request | A slow link, a paused publisher or leading timestamps turn Restore into `too_late`, and every `clear` waits | A lower bound. The publisher picks the target, as for other edits |
| The directors add the margin | They do not know the input, which can also change after the commit. An encoder that connects 1 s after a prompt `clear` would air its lookahead | The publisher adds it, and rule 3 covers a change |
| Delete the ledger's ended edits | The same case. And a moving mask would freeze whenever lateness grows by a millisecond | One map, bounded by count, replaces two retention times and the rule for gains |
| Every `clear` gets the margin | Built first. A test that mutes exactly the packets between two timestamps failed. Moving a mask by a new edit and a `clear` at one timestamp would leave a 3 s trail | `target_timestamp_us` names frames and stays exact. Measured lateness still withholds |
| The same | Canceling a blank that is due in 2 s would air it for 1 s; a fader would apply two gains for 3 s | No margin unless content was hidden |
| No margin for an edit that has not started | In a run, a mask moved with a lead of 500 ms, and the `clear` named its latest position. No `clear` had a margin, and 28 masked pictures aired | An edit that starts where another ends continues that one |
| The same | With B-frames, a next-frame `blank` got a target ahead of the clock. In a run, a `clear` 100 ms later canceled it, and the pictures between them aired | A next-frame edit counts from its decision |
| Input over 1 s behind is withheld on any edited track | One stall, an hour after a `clear`, takes a track off air, although its lateness is known | Within a connection, lateness is exact. Up to 10 s enter the verdict; beyond that, a confirmation can still shorten the wait |
| A replicated flag for a track that has had a hiding edit | A new field in the state, the snapshot and the sealed renewal. It also withholds a track under its first `mask` | Rule 5 uses the list that all three carry, and needs no clock, which is what a paused host had wrong |
| A first time under 5 s is a start | An encoder that stalls in its first 3 s and reconnects | The time must not exceed what the previous encoder had reached |
| Store nothing | No encoder could return by itself after a restart of its host | Two numbers for each stream, written when they move by 100 ms |

Subscribers infer `too_late` from a frame at the requested target, so the publisher refuses by that target too, even if the margin would have rescued the `clear`.
For the same reason a postponed `clear` enters the edit log at once. The first version scheduled it by its later target, so a subscriber could report a refusal of an accepted `clear`.

**A mask blinked for 3.5 s** when a WHIP encoder restarted soon after its `clear`. With Chromium, release 0.2.2 masked 15 pictures again after each of two restarts, and none is now. The longer blinking was not reproduced; its probable cause is that each gain on real time in the first 4 s began a new initial burst, whose frames may be 10 s old
and so got the mask again. The margin now covers delay at the start, so only the first burst counts, and its frames are withheld instead of masked.

**A `gain` no longer withholds late frames.** Its audio leaves the publisher anyway.

## What remains

- Delay beyond the stated bound, from an encoder's first frame on.
- Two encoders alternate on a track, and one returns late by the difference of their starts, within 1 s, [after skipping over 4 s](bugs/alternating-encoders-hide-lateness.md).
- An encoder with an arbitrary first time needs a confirmation after each of its restarts, on a track that has been cleared.
- After an encoder that stopped below its successor's first time, that successor needs a restart or a confirmation. It sends what the first would send after a stall that lost those frames.
  At first no restart helped, because only a verified encoder raised the bound. Now each does, and a start is recognized only at its first frame, or an encoder would verify itself.
- A `clear` with `target_timestamp_us` has no margin; see below.
- An `indeterminate` `clear` reports its lower bound. The publisher's next process withholds the margin after it.

**Tests:** `crates/host-core/tests/host/input_delay.rs`, `crates/media/src/ingest/tests/lateness.rs`, `web/tests/encoders/input-delay.test.js`.

## A clear that names a timestamp

P4 requires that an edit applies to exactly the frames at or after its target timestamp. Take a punctual encoder, and one whose scene happens 1 s earlier and is delayed by 1 s.
The host gets the same bytes at the same times. P4 requires it to show the frame at the target for the first, so it shows it for the second, which captured it before the target.
No design keeps P4 for a timestamp and also hides by capture time, so the caller states which it means: `target_timestamp_us` names frames, and the next frame or `offset_us` a capture time.
The console and the commands' defaults use the latter. Lateness that the host can measure still withholds frames in both forms.

## A track that succeeds a hidden one

A change with `end_edits` that removed a blanked track and added it again gave it an empty ledger, so 7 pictures from x264's lookahead aired.
Remembering the removal by track name would miss a rename. The publisher instead keeps, for each kind, the last time that a removed track
was hidden, and a track that is added within 10 s starts as if a `blank` had been cleared then. A host that restarted around the change did not know that time, so its snapshot now carries it.

A model that did not write this decoded the pictures of real processes with x264's defaults. No hidden picture aired with one change or two, twice in a row, under a mask, just after a `clear`,
or over UDP, and about 150 later ones did in each case. A UDP encoder did not move to a track of another name.

**Superseded** by [one record of what was hidden](off-air-record.md), which keeps a removed track for longer than 10 s.
