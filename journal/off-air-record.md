# One record of what was hidden

## Problem

An encoder holds media, so what arrives just after a break, talkback or an edit was captured during it. Release 0.3.0 remembered those ends in six places:
each host's `BusHistory`, the publisher's `hidden_until`, its ledger, the recorder's `talkback_ends`, the directors' `hidden_until`, and a host's report at a rejoin.
Each forgot some path. Independent testers (models) showed 24 leaks and needless silences on real processes.

The property test was written first. A director, its leader and three hosts run on virtual time, and each payload states from whom the directors' state hid it at its capture.
The old code failed 55 of 100 seeds, without counting recordings: 30 aired talkback or a break, 23 an edit, and 2 withheld a track that was never hidden.

## The rule

`OffAirRecord` holds, for each track, the time at which each way of hiding it last ended, or that it lasts. A frame airs only if its earliest capture follows that time.

| Hidden by | From |
|---|---|
| A break | Every program. The recording is silent |
| Talkback: a performer monitors the voice, and no subscriber airs it | Every subscriber's program. The recording omits it |
| A monitor subscription | That subscriber's program |
| An edit that a removal or a restore dropped | Everyone; the frame does not leave the publisher |

One function, `record_change`, derives the record from two manifests. The directors and every host run it, a snapshot replaces a host's copy, and a renewal carries its host's part.
The publisher labels segments and its own frames from it, and a receiver checks again, because either may have missed a change.
A removed track stays by name. Each track that is added inherits it, if it has the same name, or the same host and kind.
An encoder that connects to any other track is withheld for its input delay after the removal of such a track of its host, or of another host's that was hidden in the 5 minutes before.
The directors announce those removals to all hosts with `HiddenTracksRemoved`, which has host IDs and kinds but no name. The removal of a host is that of its tracks.
Hiding ends when the host learns of the end: for a `clear` too, and for a period of which a snapshot is its first news.
After a restore, each host reports its entries by name.
A frame that may have been captured before its host joined counts as captured before every end, because that host saw neither the clock's steps nor the time of a commit.

The property test now passes 2,100 seeds. Three of the first 1,100 failed in the test itself, which read a host's manifest version after the host had caught up.

## Options

These were decided by reading, unless a row says otherwise.

| Option | Why not |
|---|---|
| Only ends, which rise and merge by maximum (the first proposal) | A renewal then needs a second structure for the buses, and a report one for periods that last. With `ONGOING` as an end, one structure serves all |
| Keys by name throughout | Each frame would hash a name, and a rename still needs a rule. Names matter only when a track is added |
| Updates carry the record's changes | A break of 250 hosts would send 250 entries to each, which every host can derive |
| Only the time at which a host applies the change | A paused host's clock stands still, and a restarted one never applied it |
| Only the time of the command | Built first. That is the time of the proposal, which [can precede the commit by seconds](bugs/late-commit-airs-end-of-break.md). A host takes the later of both |
| Hosts add their clock's lead to the stored ends | A receiver that leads by an hour would silence others for an hour. The publisher subtracts its lead from each capture time |
| Session time alone measures the delay | Built first. [A forward step of the clock](bugs/clock-step-airs-end-of-break.md) canceled it |
| A host that joins raises every end to that time | A subscriber that joins would silence others' tracks, and clears would need a second rule in the ledger |
| It distrusts only the recent ends | Neither a step of the clock nor the delay of a commit has a bound |
| The directors move the ends at a step | It leaves the late commit, and a new leader has not seen the step |
| A host keeps its copy across a rejoin | After a restore with a slow clock, its ends would lie in the future. The directors bound a report by their own time |
| Seed the record from the old `hidden_until` | Replicas would need the old code to agree on it. It mattered for 10 s, less than an upgrade of directors and hosts takes |
| The director appends a `subscribe` after a take with a standby entry | It would have to evaluate each prefix of the change. One flag of `apply_with_rules` keeps old entries as they were |
| A standby subscription counts as airing | A take from standby would air the end of talkback to another host |
| A constant 60 ms for the error correction of audio | An encoder that pauses repeats an older frame. The predecessor's timestamp is exact |
| Refuse an unverified frame after a return to the program | Release 0.3.0 did, which silenced programs that had never lacked the voice |
| Every removed track may be a rename | Replacing a host would make its screen inherit its camera's blank. A name that returns now takes its own entry, and passes it to no other |

## Cost

- After talkback, every program waits for the input delay, and an unverified encoder for `confirm-input`. So can a new track that might be a rename.
- After its host joins, a track that has ever been hidden waits for its input delay, however long ago that was.
- One more audio frame is off air after each break or talkback.
- A voice that only its own host airs is not recorded while a performer monitors it.
- The limit of a host's message rose from 48 to 64 KiB.
- The code grew by about 350 lines, although I had aimed at none: 737 were added and 359 removed, and 30 of those added are a test. The old structures kept no names, report or bounds.

## Late commits and encoders that move

The property test got four more steps: late commits of a `clear` and of `end_break`, stalls of an encoder, a move to an existing track, and a new name for the host.
It failed with the earlier code, and found two holes in my first fix. It now passes 2,100 seeds.

| Option | Why not |
|---|---|
| Every newly connected encoder has an unknown capture time | Each track would wait 3 s at its start, and an unverified encoder for a confirmation, although nothing was ever hidden |
| The same, but only after the removal of a hidden track | An unverified screen share would need a confirmation after each restart of its host, because a camera was once renamed. Against other tracks, each encoder counts as verified |
| Compare with the removed track's ends | Built first. Seed 29: after a late commit, the directors' ends are too early. The time of the removal is later, and simpler |
| Note a removed host only for the tracks that it still has | Built first. Seed 2086: the track was removed a moment before its host |
| Each host derives the removal of such a host | Built first. An independent tester (a model) aired 41 blanked pictures on a host that had already joined, because it knows only its own edits. The directors now send an update |
| Announce only the removal of a whole host | Built second. The same tester removed only the track, and its encoder aired on another host |
| Announce the removal of every track that was ever hidden | After one break of the session, each removal of a voice would send an update to all hosts and hold their new encoders. 5 minutes are five times the greatest `max_input_delay` |
| One time of removal for the whole session | A renamed talkback voice would wait on its own host, which has the exact ends. The times are kept by publisher |
| Keep the limit of 70 s for a rename | An unverified encoder has no bound. The cost of dropping it: a new track with such an encoder needs `confirm-input` if its host has ever had a break (audio) or lost a hidden track of that kind |
| Copy a session that only the latest backup has | A restore would keep the later changes of some sessions and lose those of others. Its hidden state waits by name instead |
| Each long interval may hide an IDR picture | At a variable frame rate, a moving mask would wait for a keyframe at most of its steps. Only a gap after 8 regular intervals counts |

The twelve files that decide what is hidden grew from 2,029 to 2,165 lines without tests: 35 for the IDR picture, and the rest for rules that had no predecessor.

## What no design can hide

**A change that publisher and reader have both missed.** Take two runs in which the directors fail at time T. In the first they have saved `start_break` just before T and told no host; in the second nobody has asked for a break.
Both hosts get the same messages in both runs. P5 requires the voice to air in the second, so it airs in the first. A lease would end that after its term, and silence every show that loses its directors for as long.

**An encoder that is later than its track's bound, and moves.** It sends the same bytes as a punctual, unverified encoder that starts on a track which was never hidden, and which must not be withheld.

## What remains

- More than 1,024 removed names in a session, or 128 in one host's report.
- A dropped IDR picture at which `frame_num` continues, from a source with a variable frame rate.
- An encoder leaves a hidden track that still exists. Each new source would have to wait while any track of its kind is hidden.
- An encoder connects before its new host has learned of the removal. The host checks only at a connection's first frame, so that it interrupts no running encoder.

These follow from the code, and were not run. An encoder of a removed track airs on another host if:

- The removal is saved seconds late, and that host learns of it from its first snapshot.
- Hiding ended over 5 minutes before the removal, and the encoder is that late, or the session clock stepped that far in between.

**Tests:** `crates/host-core/tests/hidden_content/`, `crates/host-core/tests/host/breaks.rs`, `crates/director-core/src/state/request_tests.rs`.
