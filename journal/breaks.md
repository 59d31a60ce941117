# Breaks

## Problem

Moving each subscription to the monitor bus leaves a host's voice in its own broadcast, and loses which subscriptions were on the program.
The first design therefore let a host subscribe to its own track on the monitor bus, which took that track off air. It reused the names, pruning and
export of subscriptions, and that was its defect: whatever copies, drops or rewrites subscriptions also did so to breaks. An independent tester (a model) found:

| Step during or after a break | Result |
|---|---|
| `apply` of a file | It ended the break. A patch kept it, except with `--prune` |
| A renamed track, or a host's first | It aired. A patch let it inherit from its siblings, which a first track lacks |
| A seat swap | It copied a scene's break as one that no scene ends |
| An export, applied to a new session | That began in a break |
| `talk resume` | It guessed who is crew, and left a waiting guest silent |
| Talkback from a member of a group to that group | The member left all broadcasts |

## The rule

A break is a state of the session, with exceptions by host. Only `start_break` and `end_break` write it, and it names no track, subscription or scene.
Both patches, the guess, the two lifetimes of a break and the subscription to an own track are deleted.

| Option | Why not |
|---|---|
| A break of one track | A rename ends it. A `mute` removes one track |
| A scene that is a break | Then the next take must end some breaks and not others. One change can hold `take_scene` and `start_break` |
| A flag on each host only | A guest who is invited during the break airs |
| A `mute` on every track | The hosts would not hear each other |

A seat swap had a separate defect: it omitted `bus`, which keeps a monitor subscription there. It now moves only program subscriptions, and states their bus.

## The return to air

An encoder holds audio, so what arrives just after `end_break` was spoken during the break. As for [a `clear`](input-delay.md), a frame stays on the monitor
bus while its earliest capture time precedes the end. The same holds for a subscription that moves from talkback to the program. The talent's page states
capture times, and returns at once. Video has no margin, because a take from a preview would show an empty slot for 3 s.

| Who may not know the end | Who covers it |
|---|---|
| A receiver that lags or restarts | The publisher lists it in the segment |
| A publisher that lags or restarts | The receiver, for which the segment states the input's delay |
| A restarted publisher's own broadcast | The directors record the end of a break as they do the removal of a muted track |
| A track that is renamed as it returns | A break is by host, and a new audio track inherits the monitor periods of a removed one |

The receiver could have read `max_input_delay` from its manifest, but it cannot tell whether the input states capture times, and every page would return 3 s late.
Input that is unverified, or over 10 s late, would stay on the monitor bus without a message. It is refused with the errors of a `clear` instead, which `trackmesh status` shows.

An independent tester (a model) found that an output which started during a break had no audio stream, and ffmpeg ignored the one that appeared later.
An output now gets monitor audio as a `mute` leaves it, with its format and without its content.

**Superseded** by [one record of what was hidden](off-air-record.md), which also covers a restart of both ends. Delay beyond the stated bound remains, as for edits.

## A restore

An independent check restored a backup from before a break. The hosts' talk was on every program 0.6 s after the confirmation, although lost masks and mutes were kept.
The first answer was a warning in `confirm-restore`. The rule is now that **a restore never puts on air what a running host had off air**.

A host that joins from an earlier epoch reports the breaks of its last manifest, and the monitor subscriptions of which it is an end. The same command that admits it
saves what the state lacks, as an ordinary change by `restore`. So its first snapshot has the break, `status` and the console show it, and `talk resume` ends it.
A report only takes off air. It does not repeat what a later `end_break`, or a `subscribe` with `bus = "program"`, in the history has ended.

| Option | Why not |
|---|---|
| Start a break at every restore | A show that was on air would be silent |
| The host ignores a manifest without its break | The crew could neither see nor end that state |
| Each host reports only its own break | A restarted host or a new guest would air during a break of the session |
| Every report counts for all hosts | A host that missed the lost end of a break would silence the session whenever it returns. Only a report of a later manifest than all before it counts for others |
| Report IDs, or names | A restored state reuses IDs, and 250 names can take 32 KB. A report holds 64-bit hashes, and the limit of a host message rose from 32 to 48 KiB |

A host also keeps the ends of its breaks across its incarnations. Otherwise a break that ends while it joins again would not wait for the input's delay.

**What remains.** A host that restarted and joins before every running one airs until one of those joins, and nothing is kept if all restarted. If the first report is of a
host that missed the lost end of a break, or of a modified one, that break starts again and the crew must end it. So must it repeat a lost `end_break`.
A subscription beyond the first 1,024 of both its ends is not kept. A lost `unsubscribe` or take is lost like any other change.

**Tests:** `crates/director-core/src/gateway/tests/off_air.rs`, `crates/host-core/tests/host/breaks.rs`, `crates/protocol/src/change/subscription/tests.rs`, `web/tests/console/talk.test.js`, `web/tests/compositor/talkback.test.js`.
