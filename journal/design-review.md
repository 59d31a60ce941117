# Code and design review

A reading of the code against its libraries' sources, then of the design, then a pass through the manual
as a new user. Not read: the planner, the uplink estimator and scheduler, the lab and the checker.

## Fixed

| Finding | Evidence | Change |
|---|---|---|
| A host's session clock only slewed, at 5%. After a suspend of 1 h, or a director clock corrected by 1 h, it stayed behind for 20 h, so `--in 500ms` would be accepted and apply up to 1 h later | Reading. A simulated step of 1 h passes every check, so the lab does not detect it | The clock steps forward if it is over 5 s behind |
| A host that was removed and added again, as by `apply --prune` after a change of `private`, began again at incarnation 1 under the same track names, against P2 | Reproduced on `trackmesh up` | New hosts continue after the greatest removed incarnation |
| The console's tally followed a scheduled cut or clear at once, so a live source appeared off air | Reading | It follows the target |
| The console showed a reverse proxy's JSON error as a saved change, and a failed read after a save as a failed save | Reading | Both are distinguished; an unanswered write is called unconfirmed |
| A slow console refresh could restore the manifest from before a save; a session of a reused name kept the old history; a form could be submitted during its own request | Reading | Fixed; only the form has a test |
| An empty scenario file, as a failed export leaves, ran the 40-host default | Reproduced | Every text file that users supply is refused if blank |
| Scenario files refused `"Audio"` or `"Hang"`, while show files ignored letter case | Reproduced | One `deserialize_keyword` for both |
| The manual's commands left tokens and keys in the checkout, and used two names for the administrator's token file | Following the manual | `.gitignore`; `admin.token` |
| A second `bind_udp_socket`, an unused function, two unused dependencies, a repeated row in the crate table | Search | Removed |

The clock step has a cost. A host follows a replica whose clock is wrong by an hour at once, and cannot step
back. That replica's first write moves all directors too, so slewing did not avoid this. The threshold is above
the 2 s steps of the fault campaign, which still exercises slewing.

The first version of the proxy fix treated every status outside 2xx as an error. An existing browser test
failed, because a refused edit has status 409.

## Assumptions that held

| Library or format | Checked |
|---|---|
| openraft | `ForwardToLeader` means that the entry was not appended. A truncated entry gives `LogEntryDiscarded`, which we report as indeterminate |
| `is` | `StunMessage::parse` checks every length, and rejects the requests that would reach the agent's `unwrap` calls on the username and priority |
| `mpeg2ts-reader` | A section that passes the CRC filter is long enough for our slicing; PMT and PES header lengths are checked |
| `adts-reader` | A frame is never shorter than its header, so the frame loop advances |

Our use of redb, snow and str0m was read without their sources: one synced transaction per batch, with
the vote and truncation awaited; packet numbers that continue across keys and restart only with new keys;
`accepts` before each input and output drained after it. Nothing was found.

Every crate depends only on those above it in `docs/architecture.md`. Of the 40 longest textual repeats, almost all are
derive lists, constants and route attributes.

## Not fixed

- A host clock that is far ahead still slews back at 5%. Restarting the host resets it.
- The checker does not compare an edit's offset with the real time at which it took effect.
- Renditions are addressed by their rank in bitrate. An `update_track` that reorders them during a show gives
  subscribers another encoding under the same index, with no `gap`, until the next keyframe. Found by reading.
  Fixed afterwards: the publisher skips a sequence number.
- A host that keeps running through a restore from backup resumes on the new history once the revision
  numbers meet. `docs/operations.md` says to stop the hosts; a group ID in `Hello` would enforce it.
  Fixed afterwards: a restore expires every incarnation.
- Address discovery resolves the directors' names once, at start-up.
- `op` and `operation.type` in a scenario, and fault kinds that take a value, remain case-sensitive.
  A TOML file with CR line ends is refused with the parser's message.
- The console's Restore button is refused, with the reason, for a cut that already has a scheduled clear.
- Four crates each read the Unix time in microseconds with their own expression.
