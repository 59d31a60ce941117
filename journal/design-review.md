# Code and design review

Two reviews by models that wrote none of the code. The first read the protocol, the directors, the hosts, the
command line and the pages, and followed the manual as a new user. The second read the code against its
libraries and formats, then the planner, the transport, the checker, the lab, the client and the host's API.

Sources: the crates redb 5.0.1, snow 0.10.3, str0m 0.26.0 and openraft 0.10.2; the clauses of H.222.0 on
continuity and discontinuities; ffmpeg's Opus parser; and two working-group drafts of WHIP. The text of RFC 9725
was not available. The rule for `GET` follows the later wording of the WHEP draft, whereas both WHIP drafts asked
for 405. The 100 ms limit between PCRs was not checked against its clause.

## Wrong assumptions about libraries and formats

Each row but the last has a test that failed before the change.

| Subject | The code assumed | In fact | Change |
|---|---|---|---|
| redb | Opening a file verifies its checksums | Only after a crash. A snapshot with one flipped bit opened without an error | `set_check_integrity_on_open` |
| openraft | The snapshot covers the purged log | Raft checks this at start-up, but our recovery without a majority replayed across the gap | Recovery names the missing entries and stops |
| str0m, WHIP | The answer is `recvonly` | str0m mirrors a `sendrecv` offer | The offer is read as `sendonly` |
| WHIP | 405 suffices for `GET` and `PATCH` | `GET` needs 2xx. A page's `PATCH` failed in the preflight, so it never saw the 405 | 204; the preflight allows `PATCH` and `If-Match` |
| MPEG-TS | Frames are frequent enough to carry the PCR | A slide track or a gap stopped the output's clock | The PCR and tables continue on a 50 ms timer |
| MPEG-TS | A packet without payload says nothing | It may announce a counter discontinuity, which we took for a loss | The counter is reset |
| snow | Key agreement rejects a weak public key | X25519 accepts every key, so the branch was unreachable | Removed. Such a key weakens only its owner's links |

## Assumptions that held

| Library or format | Checked |
|---|---|
| redb | A commit is synced before it returns. One-phase commit survives a crash through checksums; two-phase costs a second sync, against an attacker who controls crashes and flush order. After a failed commit the database refuses writes, and the replica exits. Quick repair would slow every commit. We never call `compact`; file growth was not measured |
| openraft | Votes and entries share one ordered write queue. Entries are readable when `append` returns, and its callback follows the sync. A purge waits for its snapshot. Without `save_committed`, state may revert at a restart, so a replica serves only after a linearizable read |
| openraft | `ForwardToLeader` means that the entry was not appended. A truncated entry gives `LogEntryDiscarded`, which we report as indeterminate |
| `is` | `StunMessage::parse` checks every length, and rejects the requests that would reach the agent's `unwrap` calls on the username and priority |
| `mpeg2ts-reader` | A section that passes the CRC filter is long enough for our slicing; PMT and PES header lengths are checked |
| `adts-reader` | A frame is never shorter than its header, so the frame loop advances |
| snow | The caller owns the nonces: packet numbers restart only when the keys of the old connection are dropped, and each join derives a new seed. A failed `read_message` restores the handshake state. A replayed first message is refused by its time, and its key is never confirmed. We rekey by a new handshake, not by `rekey_outgoing`. Datagrams are far below the 65,535-byte limit |
| str0m | Output is drained after each input, and requests made inside the drain loop are allowed. `close` needs a last drain, and gets one. `RtcError::Packet` is not fatal. A bundled media line may have port 0 |
| WHIP | 201 with `Location`, 400, 415, `DELETE`, `Accept-Post`, a preflight without the token, and 401 with `WWW-Authenticate` |
| MPEG-TS | The 33-bit wrap, duplicate packets, no counter increment without payload, and the Opus control header |

## The checker against the definitions of its metrics

Expected frames, delay, freezes, the delivery gap, subscribe latency, CPU, and the gates of the built-in scenarios
match. These did not, or could not fail. The first five have a test that failed before the change.

| Finding | Change |
|---|---|
| After a director fault without an end, every later change counted as meeting the fault. The commit, plan and subscribe percentiles of `fleet` covered only the first 10 to 15 s of 30 | Changes count again 5 s after the first save |
| The gate on duplicates passed on a recording without traces | The counts are `null` without traces |
| A rejected change expected no frame, so a director that rejected all changes passed | It fails the run |
| P2 ignored the keyframe flag, and the keyframe class used the product's own flag | The flag must be the published one |
| Shedding an unprotected subscription counted as restoring protection | Shed subscriptions count as unprotected |
| A rejected edit request, or a plan that the validator rejected, failed a simulation but not a process run | They fail both. On many machines, a rejected plan still shows only in the log |
| On many machines, a fault for which no supervisor selected itself was skipped silently | The metric `host_fault_count`, with gates in both example scenarios |

With the stricter checker, campaign seeds 1 to 80 passed.

## Design, second review

| Finding | Change |
|---|---|
| The planner compared the demand of all hosts with the uplinks of those that were up, so a partly joined session counted as overloaded | Only active subscriptions count |
| The validator accepted `shed` with `no_link` for any subscription | It checks the route |
| A downgraded subscription without a backup was reported only as downgraded | It is in both lists, and the validator checks that |
| Address discovery resolved the directors' names once | It resolves them every minute |
| `op`, `operation.type` and faults with a value were case-sensitive in scenarios, and CR line ends were refused | Both are accepted |
| The console offered Restore for a cut with a scheduled clear, which the director refuses | It shows when the cut ends |
| The TCP ingest listener had no keep-alive, so a vanished encoder kept its connection | It uses the common listener |
| Written more than once: the Unix time (4), the warning throttle (4), edit validation (2, one without the gain range), trace conversion (2), the open-file limit (2) | One of each |
| The recording reader also corrected clocks, and walked directories by hand. The lab's workload imported from its playback | `clock_correction.rs`, `walkdir`, and the import is reversed |

Every crate depends only on those above it in `docs/architecture.md`. A list of all words in the Rust and JavaScript
identifiers showed no name against the vocabulary. No public item is unused, and no code reads a scenario's name.
Eight tests have no assertion in their own body; they fail through a shared function or a timeout. The other textual repeats
are derive lists, signatures and route attributes.

## Design, first review

| Finding | Evidence | Change |
|---|---|---|
| A host's session clock only slewed, at 5%. After a suspend of 1 h, or a director clock corrected by 1 h, it stayed behind for 20 h, so `--in 500ms` would be accepted and apply up to 1 h later | Reading. A simulated step of 1 h passed every check at the time | The clock steps forward if it is over 5 s behind |
| A host that was removed and added again, as by `apply --prune` after a change of `private`, began again at incarnation 1 under the same track names, against P2 | Reproduced on `trackmesh up` | New hosts continue after the greatest removed incarnation |
| The console's tally followed a scheduled cut or clear at once, so a live source appeared off air | Reading | It follows the target |
| The console showed a reverse proxy's JSON error as a saved change, and a failed read after a save as a failed save | Reading | Both are distinguished; an unanswered write is called unconfirmed |
| A slow console refresh could restore the manifest from before a save; a session of a reused name kept the old history; a form could be submitted during its own request | Reading | Fixed; only the form has a test |
| An empty scenario file, as a failed export leaves, ran the 40-host default | Reproduced | Every text file that users supply is refused if blank |
| Scenario files refused `"Audio"` or `"Hang"`, while show files ignored letter case | Reproduced | One `deserialize_keyword` for both |
| The manual's commands left tokens and keys in the checkout, and used two names for the administrator's token file | Following the manual | `.gitignore`; `admin.token` |
| An `update_track` that reordered renditions gave subscribers another encoding with no `gap` | Reading | The publisher skips a sequence number |
| A host that ran through a restore from backup resumed on the new history | Reading | A restore expires every incarnation |
| A second `bind_udp_socket`, an unused function, two unused dependencies, a repeated row in the crate table | Search | Removed |

The clock step has a cost. A host follows a replica whose clock is wrong by an hour at once, and cannot step
back. That replica's first write moves all directors too, so slewing did not avoid this. The threshold is above
the 2 s steps of the fault campaign, which still exercises slewing.

The first version of the proxy fix treated every status outside 2xx as an error. An existing browser test
failed, because a refused edit has status 409.

## Fixed after the reviews

| Finding | Change |
|---|---|
| Of a picture in several PES packets, the first part was published | The parts are joined; see `encoder-ingest.md` |
| The MPEG-TS output did not flag a clock step, and a step back stopped its PCR and tables | A PCR over 1 s from the last starts a new time base |
| No test showed that a rejected edit or plan fails a run | Tests of `lab run`. No known input yields an invalid plan, so that test appends the line to a replica's log |
| With 150 sessions, each plan was polled every 1.5 s, too rarely for the 1 s goal of `fleet-surges` | Every 200 ms for 2 s after a host fault in the session. One run then measured 569 ms |
| Wire bytes and P6 omitted the director connection, and so did the pacer | Both engines count it, and the pacer deducts each message. A fixed reserve would have to cover 25 reports a second while links change, against 0.5 normally |
| A link key stayed in use if all handshakes were lost while data passed | It is discarded after 128 unanswered initiations. A limit on its age would close every link after a suspend or clock step. A suspected link still keeps its key |

### The freeze in `version-skew` with 6 hosts

`lab run version-skew --hosts 6 --duration 15s` sometimes broke P3 on processes, with a load average of 100 on 32 cores.
In the simulator, seeds 1 to 300 had no freeze. On processes, 2 of 14 runs failed, with freezes of 2.2 and 4.9 s.
The emulator's p99 lateness was 358 and 377 ms in those, and at most 32 ms in the others.

In both traces, only the three hosts that one of the two emulator threads served received late, and no host
stopped for more than 150 ms. So the cause was a starved thread of the harness. The product lengthened the longer freeze:
the director marked a host down, which heard so 5 s later and stopped publishing then (see below).

Runs of up to 10 hosts now have one emulator thread per host, if there are that many cores. In 8 simultaneous pairs of
runs, both versions passed the same 6. In the other two, p99 lateness fell from 112 and 338 ms to 84 and 51 ms, and missed
frames from 26,298 and 6,021 to 2,708 and 3,319. An overloaded machine can still fail a run.

## Not fixed

Product:

- A scheduled `clear` cannot be brought forward. A second `clear` would do it, but is such a change of rules.
- The planner withholds capacity by lowering `budget_bps` during a run, in four places. Most of its modules extend
  one type, `Draft`.
- With a single peer, that peer's slow downlink looks like a slow uplink.
- MPEG-TS input needs whole audio frames in each PES packet, and a PTS for each picture.
- A publisher with a slow director connection applies the plan that marked it down after it has recovered. Keeping
  its old routes instead would use capacity that this plan gave to others.
- WHIP has no trickle ICE or ICE restart.

Lab and checker:

- `disk-faults --hosts 6 --seed 2` reports P5 as broken, although no running media stops. A subscription is saved as all
  replicas fail, so its plan waits for their restart. Only `recovery` criteria exclude that.
- The hosts themselves classify a duplicate as a repair, and a loop would show only as duplicates. A cycle among the
  suppliers of a frame is no test for loops: traces name frames, not fragments, and a parent may repair from its child.
- The simulator's log is a model that cannot lose an entry, so its P1 and P7 say nothing about consensus or storage.
  Its frame reader repeats the daemon's expiry and gap logic.
