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
A removed track stays by name. The same name inherits it at any time, and another name of that host and kind for 70 s, the greatest input delay plus the greatest unconfirmed lateness.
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

## What remains

- A change that publisher and reader have both missed, and so a cut-off host's own output.
- After a late commit and a restart, a frame that states a capture time before that commit, if it is still new enough to publish.
- A host that returns under another name, an encoder that moves to a track which existed before, and a rename that takes over 70 s.
- More than 1,024 removed names in a session, or 128 in one host's report.

**Tests:** `crates/host-core/tests/hidden_content/`, `crates/host-core/tests/host/breaks.rs`, `crates/director-core/src/state/request_tests.rs`.
