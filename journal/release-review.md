# Review of 0.3.0

An independent review (by a model) read the parts that are new since 0.2.2 (6d3465b) against the sources of their libraries. The third and fourth defect
below are its own findings; the others came from other checks. Each test passes now; those marked † were also run, and failed, without their fix.

## Fixed

| Defect | Fix | Test |
|---|---|---|
| `--output-file` replaced any secret with the same prefix: another relay's credential, another host's invitation, a valid token, or a host's key, which looks like a token | See [Output files](#output-files) | `a_replaced_secret_is_kept_in_a_backup_file`, `no_secret_is_issued_for_an_output_file_that_is_refused` |
| After a pause of over 1 s, a replica answered the queued pings before its clock included the pause. Its hosts took that for a jump of their own and set their clocks back, by up to 340 ms under load, so edits began early and audio from a break aired | A host's messages wait for the verified clock, as the crew's requests did. Dropping the ping instead would add up to 1 s to a silence whose limit is 2 s. After a true jump, they wait until a majority refutes it | `a_ping_that_waits_during_a_pause_gets_a_time_that_includes_the_pause` † |
| The stage took the size from the last SPS, not from the one in use. Ingest removes unused sets, but `/v1/publish` does not. By the code, a smaller one cropped libavcodec's picture, so that a mask covered other pixels. Sets without a picture also accumulated without a limit | The decoder gets only the active sets, from the bounded cache | `an_unused_sequence_set_changes_no_picture` † |
| A host that exited dropped what its recorder had queued for a slow disk, up to 32 MiB a track | It waits up to 10 s for the files | `the_queued_media_is_written_before_an_exit` |
| No lab recording of 0.2.2 opened. The format is positional, but a field had been added with `serde(default)`, and a variant removed | The variant is back, and the field is an appended event | `a_recording_of_an_earlier_release_gives_the_same_figures` |

### Output files

| Option | Result |
|---|---|
| Refuse every file that holds data | Chosen for `relay create`, which is new. For invitations and tokens it would break the manual of 0.2.2 |
| Replace only the same host's invitation | The same break, and a token does not show whose it is |
| Copy the earlier secret to `FILE.~N~` | Chosen for those two. It also keeps invitations that are revoked, which is simpler than telling them apart |

A path that cannot be written is refused before the secret is issued, because a new invitation disconnects its host.
`director init`, `director restore`, host keys and API tokens never replace a file. `director backup` replaces only a backup, as documented.

## Assumptions that held

| Part | Checked |
|---|---|
| SFrame | No pair of key and counter repeats. Each segment of each rendition draws its own key, and the counter is the stream's frame number, which only increases. The generator's seed is fresh in each process and advances with each ended incarnation. A join that is repeated keeps the seed, but its first attempt had no manifest and drew no key |
| XEdDSA | The nonce hashes the key and the message with the random bytes. A key that is no curve point fails verification without a panic |
| Restart record | Its bounds rise after the sync and before Raft's callback, also for a snapshot. A torn or missing record, or a truncated log, only leads to the full floor |
| Restore | The databases are synced in a staging directory, then the group file is created, then they are moved and the directory is synced |
| Migration | It runs before each command and in a restore, and converts once. Stored variants and fields have names, so inserting one is safe |
| libavcodec | The offsets of `linesize` (64), `width` (104), `format` (116) and a packet's `data` (24) match the headers of version 63, where `get_buffer2` is at 408 of 864 bytes. The headers of 58 to 62 were not available; the tests run 59 and 63. SEI units never reach it, so film grain allocates no second frame |
| Recorder | A file is created exclusively and only appended to. Its queue is bounded, and a gap starts a new file |
| Pool | Each session's queue holds 4 MiB, and unknown sources have a budget. Two machines that already share a session still link in another, because both ends send handshakes. A suspended credential gets 403, which does not end the process |
| Guest link | The token is in the fragment, and in a subprotocol for WebSockets. Every route with data needs it, and `Host` and `Origin` are checked |
| Monitor | `url` removes tabs after it has skipped `..`, so `.%09.` leaves `/v1/sessions/` in the proxy. The result has a double slash and matches no route |

## The mismatches with libraries in 0.2.2

| Library | Mismatch | Now |
|---|---|---|
| OpenH264's decoder | Long-term references, scaling lists, temporal direct prediction, bi-prediction in 2.6.0, its size limit, silent resets | [Replaced](codec-choice.md) |
| OpenH264's encoder | It holds no bitrate without skipping, and caps the quantizer of keyframes | [The stage sets each quantizer](rate-control.md) |
| | A later frame rate does not change the level | The level is computed for the highest rate |
| | The tests run 2.7.0, and Cisco's binary is 2.6.0 | Open, and stated in the manual. Only the encoder is affected |
| str0m | It requires a drain after each mutation. An unknown SSRC takes an input, three direct calls and the input again | Open. No symptom was seen |
| openraft | Log reversion is allowed, `save_committed` is missing, and appends ignore `soft_ttl` | Deliberate. The [floor](startup-floor.md) needs the first, and a linearizable read before serving covers the second |

## Open

These were found by reading, and have no test.

- The black filler of an MPEG-TS output and a start at a recovery point take the first SPS of a frame, which on `/v1/publish` may be an unused one.
- A pool machine whose credential is newer than a restored backup exits, as a revoked one does.
- The entries of a new data or recording directory in its parent are not synced explicitly.

## Unused code

A search for public items and dependencies without a use, and for repeated runs of six lines, found nothing that the new designs had left behind.
The only identical run in the product's Rust is nine lines in the handlers that revoke a token and a relay.
