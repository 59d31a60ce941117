# Which track a stream goes to

**Problem.** An encoder that named no track got the host's first of each kind. With `game_audio` and `voice`, one `apply` adds them alphabetically, so the manual's
ffmpeg command aired the microphone as `game_audio`, through an `accepted` mute of `voice`. Three earlier fixes had stored the order on disk and guessed renames, in 148 lines.

| Option | Result |
|---|---|
| Keep the stored order, and warn | The first connection is still a guess |
| Prefer tracks named `camera` and `voice` | Another guess, and wrong for other languages |
| Always require a name | Breaks every short URL, also where only one answer exists |
| **Require a name if the host has several tracks of a kind that the encoder sends** | Chosen. `KEY_FILE.tracks` and both of its modules are deleted |

**Checked against the rule.** A running stream keeps its track when a second one is added, and is refused at its next connection; the error names the parameter.
A rename cannot move a stream out from under an edit unnoticed, because removing a track with an uncleared edit needs `end_edits`.

**Cost.** A host with two tracks of a kind adds one query parameter, once.
