# Review of the tests that changed after 0.1.3

A model that wrote none of these changes read the diff of every modified or deleted test, scenario gate and checker rule from
`46bd78b` to `8c36709`. New tests are not rated. It ran no browser test. A [second model](#second-review) read its restorations.

## Less strict, and restored

| Change | Why it was less strict | Restoration |
|---|---|---|
| `failed-seeds.txt` and the 8 majority rollbacks became stored schedules | Only 36 of the 190 schedules were kept | `former-schedules.toml` has the other 154. All pass |
| The first 60 campaign seeds may miss the new 500 ms gate once | Only a seed's first violation was read, so that miss could hide a broken promise | A gate is reported only without another violation |
| The same test stopped counting fault kinds | The replacement generates schedules, but runs none | The 60 seeds must run 24 kinds, as before |
| P4 excused any failed host from an `indeterminate` edit until it could hear of it | 0.1.3 excused only frames before the verdict, and the product promises to name the other hosts | In the simulator, a later frame is excused only at a host in `exposed_hosts`. Runs with processes do not record the names |
| The test of a link outage that one end reports was deleted | The timer still exists, now at 1 s ([measurements](host-liveness.md#outage-timers)) | Tested at 1 s |

## Less strict, with a documented change of the product

| Change | What users gain |
|---|---|
| P4: a replaced process and a removed host are not bound by an `indeterminate` edit | That verdict replaces a wrong `accepted` |
| `delayed_audio_stays_synchronized_and_deliverable` omits the first 16 samples, and bounds their age instead | [Those frames arrive](encoder-ingest.md#buffering-jitter-and-jumps), without lip sync. They used to be lost |
| The compositor's edit test accepts a black held picture before the target | An edit also hides a held picture |
| The page no longer holds a picture through its host's restart, or for a source that sends nothing | Outputs fail closed. The new tests assert the transparent interval |
| `refused_commands_change_nothing` uses no idempotency key | A refusal is now the key's result, which `request_tests.rs` checks |
| The capacity rule and the route checks omit dormant nodes | A suspect host resumes without a director. `a_dormant_child_displaces_no_planned_child` covers the cost |
| The output passes masked and cropped pictures | The publisher has removed those pixels |
| The tests of `MarkedDown`, prolonged routes and stall grace periods were deleted | Dormant routes replace them. Their simulator test now passes without the earlier pause |

## Less strict, and kept

| Change | Reason |
|---|---|
| The first 60 seeds may miss the 500 ms gate once | The gate is new, and every older rule still allows no failure |
| A restarted host is excluded until it can join; a partition's isolated hosts count as failed | The first is physically forced, and the second applies to a new fault kind. Nothing checks freezes among the isolated hosts |
| The demuxer's corruption test finds the last frame by payload, not by stream index | A corrupt PMT may renumber the streams |

## As strict

- `replica_lag.rs` and the tests of `PeerEditObserved`: `proxy.rs` and the tests of renewal cover the same failures.
- The P4 timeline was rewritten with the same rule. Subscribers are compared per incarnation, because two processes can publish one capture.
- P1, P2 and recovery have exceptions that apply only to the new restores, replacements and removals.
- `assert_lost_change` accepts a second P1 message, and a refused `clear` is now provoked by `leave`, because a crash no longer refuses.
- The MPEG-TS test identifies a withheld frame by time and size, because filler has the same times.
- The concurrent layout test moved to `writes.test.js`. A still picture is released by the input's clock instead of a timer.
- Stored data is compared without the fields that 0.1.3 lacked, and unchanged state without the new `revision`.
- The edit limit is tested at its new value, and error texts at their new wording.

## Stricter

- `relay-failure` gates `missed_frames` at 0. Five overload scenarios bound shedding, and `version-skew` bounds wire bytes.
- A run fails if it excludes over 95% of its audio or video. One version must name one manifest.
- A failed link excuses frames only while no third host can relay them, and a slow director link delays updates only while no neighbor has a director.
- The black-box promise test lost its `>= 0` checks, fails on an empty sample, and bounds the share that stalls exclude.
- A rollback of all replicas must reuse no version. A frame's wait is detected at 410 ms instead of 1,500 ms.
- The downlink sweep bounds false estimates.

## Second review

Another model, which wrote none of these changes, rated those from `8c36709` to `6fad717` by reading their diff. Its own restoration
has had no second reader.

| Change | Rating | Reason |
|---|---|---|
| `stage.test.js` tests each color for black, but omitted the row next to the mask's edge | Less strict, and restored | A fifth of the hidden region was unchecked. That row's luma is tested again |
| Recovery excuses video that the plan reports as `inactive` for `uplink_capacity`, if the scenario allows shedding | Less strict, with a [documented change](host-liveness.md#the-return-without-directors) | The plan used to hide that shortfall. The checker trusts the report: a planner test proves that each unreported subscription fits, but not that each reported one does not |
| `stage.test.js` accepts a rendition's width of 160, 80 or 40 | Less strict, with a [documented behavior](../docs/encoders.md#the-media-stage) | An overloaded stage halves the size. Tests without real time assert the exact size and divisor |
| The campaign draws late director faults in overload again, and starts 30% of all early | Stricter in overload | Other schedules start fewer of them late, and seeds now give other schedules. The stored ones are unchanged |
| The stage's warning is read during its hang, not after | As strict | The pattern is the same |
| The rendition's encoder state is compared with `Sending`; `restartPublisher` was extracted | As strict | The assertions and waits are equivalent |
| The MPEG-TS test counts any packet at least as large as a withheld frame | Stricter | It required an equal size |
| The five restorations above | Stricter | Each only adds an assertion or narrows an exception. Runs with processes still excuse an unnamed host |

## Failure rates instead of single seeds

A [third model](#third-review) has reviewed these changes. [Why and how](failure-rates.md). "Rate" means `assert_failure_rates` with the former
threshold. It is less strict on one seed, since a miss fails the test only if the rate has risen, and it runs more seeds.

| Former test | Replacement | What to check |
|---|---|---|
| `campaign::first_seeds_pass_…`, `stored_schedules_pass`, `schedules_of_the_former_generator_pass`, `a_repair_on_a_full_uplink_passes_…` | Rates on 2, 2, 1 and 2 seeds of the network, with the schedule's own subscriptions | P3, P5, gates and recovery have rates; all else is absolute. The label counts are minimums. `run_campaign` has its own test |
| The 28 `slow-uplink-*` of `stored_schedules_pass` | `schedules_with_slow_uplinks_keep_their_failure_rates`: 4 seeds, which also vary the subscriptions | Seven have a stored rate of up to 30%. Those were measured after the planner's change to slot sizes; 0.2.2 fails as often |
| `transport`: `tests/estimator.rs`, `tests/path_pauses.rs`, `delay_spikes_and_reordering_…` | Rates, in `tests/estimator/` | A case of the token bucket test draws its node count from the seed |
| The two tests of sudden jitter | One, with the limits of 1 s and 3 s as cases | The mean of 1 s followed from the limit of 1 s |
| `queue_that_empties_at_once_causes_an_early_probe` | `estimate_recovers_within_a_second_if_…` | Renamed |
| The passing first halves of five `known_issue_` tests | Tests of their own: `lan_with_one_remote_peer_detects_…`, `estimate_recovers_within_3_s_…`, `tracks_stay_within_a_policer_…`, `tracks_return_within_4_s_…`, the case `maximum` of `paced_cross_traffic_…` | Two such halves are only covered by a neighbor: jitter without the longer path, and the estimate at the limit after random loss |
| `transport`: 11 tests of the private `DownlinkEstimator` | `tests/downlink.rs`: rates, with whole endpoints that pace, retransmit and pad | At 15 Mbps, real senders are detected within 1.2 s in only 57% of the runs. So that is a rate of its own, and the hold counts from the detection. 6 Mbps serves 2 or 3 tracks, not exactly 3. The token bucket's increase may follow several decreases |
| `lab`: 17 tests in `simulator/tests.rs`, `downlink`, `small_sessions` and `suspect_hosts` | Rates | `backlog_of_shed_copies_…` allowed 99 missed frames in 3 runs, and now 33 in each. Two known issues use more seeds. `uplink_stalls_that_get_hosts_declared_down_…` has a second limit of 20 frames, since 0.2.2 misses a frame on 6 of 16 seeds |
| `host-core`: 12 reads of counters in `repair.rs` | The senders and bytes of media on each link | "Declined" is at most 8 frames on that link; 1 and 6 are sent. "No request" is no media from another host |
| `parity_is_sent_only_on_long_links_…` | `only_a_keyframe_after_a_much_smaller_frame_…_costs_extra_bytes` | Bytes instead of the count of duplicates |
| `nat`: limit plus broadcast below the uplink | Deleted; `a_show_that_exceeds_the_uplink_…` in the simulator is new | The broadcast's rate and zero drops are still asserted. The ranges of measured limits in `real_show.rs` and `lab/engine.rs` remain, and go with the reserve |
| `nat`: `known_issue_a_black_hole_at_a_low_uplink_limit_…` required a freeze over 3 s | The same name in `transport`, on virtual time. The `nat` test requires that video resumes | It shows only the slower detection, 1,050 against 510 ms |
| The promise check's minimums | Unchanged; three faults are repeated up to 4 times until they have had their effect | |
| Three `proptest!` blocks with a random seed | Seed 0, unless `PROPTEST_RNG_SEED` is set | |

## Third review

A model that wrote none of these changes compared the tests of 0.2.2 and of an early state of 0.3.0 by reading them. It covered the table above, except for
the parity test and the new simulator test of the broadcast, and the replaced tests of the directors. It did not measure the stored rates again.

### Failure rates

The estimator, campaign and simulator tests keep every numeric threshold, except in the rows below. In every run whose report was checked before, `ensure_passed` panics for any
rule but P3, P5, gates and recovery. The checker lists violations per rule, so a freeze cannot hide another violation. P1, P2, P4, P6, P7 and P8 are therefore absolute on every seed.

| Change | Rating | Reason |
|---|---|---|
| Timing thresholds, P3 and P5 have rates | Less strict for one case, by design | A case without stored failures fails its test from 10 of 20 further seeds if it runs 2, and from 8 of 10 if it runs 1. A regression that only a schedule's own seed shows now passes. Most cases run more seeds than before; `tracks_return_within_4_s_…` runs 4 instead of 12, and the `maximum` of paced cross traffic 15 instead of 30 |
| High stored rates | Less strict | These thresholds are missed today, and their tests detect only a large increase: a token bucket with a 3 ms queue in 45% of the runs, a 15 Mbps downlink in 43%, a shallow queue with one peer in 35%, the reverted increase and one slow-uplink schedule in 30%. Single seeds had hidden that |
| `uplink_stalls_that_get_hosts_declared_down_…` | Less strict | Its limit of 0 frames is missed in 70% of the runs, so in effect the limit is 20 |
| The downlink tests use whole endpoints | Less strict in three thresholds, on a more realistic input | The table above names all three. The hold may start up to 5 s into the run |
| `a_publisher_declines_a_lag_repair_…` no longer asserts that the repair was requested | Slightly less strict | The declining case would also pass without a request. The other case needs one |
| The other reads of counters in `repair.rs` | As strict | Senders and bytes show the same behavior |
| `nat`: the deleted comparison of limit and uplink | Less strict, with the new default reserve | The broadcast's rate and the drops are still checked |
| The promise check repeats three faults; property tests have a fixed seed | As strict | Every repetition is recorded and checked, and no minimum or limit changed |

### Directors

| Change | Rating | Reason |
|---|---|---|
| The tests of the disk search and of assumed processes were deleted | Less strict, with a [documented change](restore-confirmation.md) | The new tests require the suspension, and a wrong confirmation is no longer caught. An archive of 0.2.2 checks the replay of the old rules |
| Rollback tests confirm first | Stricter | `reveal_loss` requires the suspension, and then the former assertions follow |
| `check_retries` ignores the advice in one message | As strict | The former text and all other fields are compared |
| `fences.rs` uses a lead of 1 s | Stricter | `accepted` is due sooner, and two cases of an unreported stop now require `indeterminate` |
| A group of two moves; the distant majority's near replica fails at once | As strict | The assertions are the same, and the second still makes the group adapt under load |
| `a_sole_voter_on_a_copied_directory_…` was deleted | Less strict, with its feature | A copy of a group of one serves at once, also one from before a growth under an earlier release, if it has its old group file |
| `known_issue_three_members_from_before_the_growth_…` was deleted | Reclassified, not fixed | It is a rollback of a majority. `later_members_stop_…` runs the same schedule |
| Partitions: 1 s after each stop confirmation, instead of 12 s after a removal | Stricter after a removal, less strict after a crash | A crash had no wait. The documented bound is 1 s. The restart in place and the delivery during a suspension are new checks |

### On real processes

The same model upgraded data and backups of 0.2.2, restored and rolled back groups, repeated keys after 20 minutes, and paused replicas for up to 15 s under writes.
No saved change was lost or saved twice, and no pause under 10 s repeated a floor. It found two faults. A rollback to an unconfirmed state
[suspended no later token](restore-confirmation.md), which is fixed. A rollback that loses only the revocation of a token was undetected even while hosts ran, and is
[fixed](restore-confirmation.md) too.

## Fourth review

A model that wrote none of these changes compared the tests of 0.2.2 and of a later state of 0.3.0 by reading them.

| Change | Rating | Reason |
|---|---|---|
| Chromium's mask test lets the stage's pictures stay black after the `clear` | Less strict, only toward hiding more | Late input keeps a cleared mask by design. Each edited picture must still be black, and each of the encoder's must not. The tests with ffmpeg still check the exact end |
| P2 lets a sequence be skipped without `gap` | As strict for earlier inputs, and stricter for pictures | Only a picture of the stage that decodes from the one before it may skip, as `docs/host.md` says. A frame that its predecessor cannot decode is a new violation |
| `real-show-wifi` requires 95% of the broadcast's rate instead of 99% | Less strict | It is the target for stalling Wi-Fi. The same commit added three gates, and the other scenarios keep 99% |
| The console's tests | As strict | A scheduled `clear` now has a Restore button on purpose, which a new test uses. Restore must ask exactly once, and the list of edits is checked as before |

## Fifth review

A model that wrote none of these changes compared the old and new tests by reading them.

| Change | Rating | Reason |
|---|---|---|
| Recovery points on a later page | As strict | The same three streams must show without a second keyframe. The default configuration, with a stage, is checked for intra refresh only |
| The known issues of the lost revocation, the truncated frame and the short run are ordinary tests | Stricter | Five kinds of revocation must suspend, all decoders must fail the same jobs, and the delay must be 0 while two ambiguous cases stay unverified |
| `revocation_disconnects_the_host_…` | As strict | The first update keeps its revision and content, and the timestamp and proof are compared on the last |
| `operator_replaces_and_removes_replicas` stops at two replicas | Less strict, with its feature | It no longer removes a second original member and writes without it. Both ways to one replica must be refused and change nothing |
| Two simulations shrink to one through `replace_voters` | As strict | The schedules and assertions are the same, and only the new refusal is bypassed |
| `a_host_retains_that_another_process_may_have_run_at_its_join` was deleted | Nothing is lost | The field is read only under `Quirk::AssumedProcesses`, for log entries of earlier releases |

## The order of streams in an output

In 1 of 5 idle runs, "a new encoder replaces the old one" found audio as the first stream of its output. The likely cause, not traced, is that the just restarted publisher missed the first keyframe,
so that video joined after the 500 ms for which an output waits. The recording now starts once both tracks flow. It keeps its assertions and spans all four replacements,
but no longer the first encoder's start, which the next test of that file covers. No second person has checked this.

## Sixth review

A model that wrote none of these changes compared the tests of two late states of 0.3.0, which are not kept, by reading them. It ran only `whip-obs`.
No gate of an existing scenario changed.

| Change | Rating | Reason |
|---|---|---|
| The recovery rule accepts any uplink estimate of a host without a limit | **Less strict, undocumented** | An estimate that stays low after a fault now shows only in the subscriptions. It affects every scenario with `measures_uplink`. An exact return cannot be required of a probed value, but a share of it could |
| P6 skips a host without a limit | Less strict, with a [documented change](one-estimator.md) | It was held to its measured limit. Only the gates on the broadcast's rate now bound it |
| P8 allows ciphertext at any host of the session | Less strict on arrivals, with a [documented change](track-encryption.md) | Deliveries are checked as before. No rule notices media that keeps arriving after an unsubscription |
| `uneven-uplinks` left the known issues | **No longer run** | It did not become an ordinary test, as `shared-uplink` did |
| `shared-uplink` must meet all gates | Stricter | |
| Five known issues of the estimators are ordinary tests | Stricter | One has a stored rate of 1 in 80 |
| The transport's other stored rates | Unchanged | They were measured on the old estimators, so they allow a regression wherever the new one is better |
| `known_issue_paced_cross_traffic_…` was deleted | Less strict | The remaining rate test still allows 25 failures of its median, so nothing holds the fix |
| Two unit tests and `increase_that_a_token_bucket_caused_…` were deleted | With their code | The policer tests remain |
| `peers_share_the_requested_padding_and_then_stop` | Less strict | The amount was checked within 10%. Now only the shares and the end are |
| The simulated measurement of an uplink | Changed with the product | Its ranges are as narrow, on 5 hosts instead of 20. It lost the case of a broadcast that starts later |
| The measurement of an emulated uplink of 10 Mbps must be under 10 instead of 5 | Changed with the product | It still detects probes that bypass the emulator, but not an estimate that includes the broadcast |
| Three NAT tests pass `--broadcast-bitrate 8Mbps` | As strict for that option | The default's variant is ignored, so CI runs no real TCP broadcast beside a host without options |
| Downlink tests also call `set_routed_downlink`; `capacity_rule` has one margin | As strict | The thresholds stay, and the rule now expects service up to 95.5% |
| Planner: any host may be in a tree if it supplies another; two setups forbid relaying; `slots` counts subscribers only | Changed with the product | An idle relay node in a tree now fails too |
| The lease test starves its supplier instead of cutting the link | As strict | A cut link now gets a [bridge](bridges.md). The assertions are the same |
| An edit may cost 148 bytes instead of 100 | Less strict, with a documented change | The difference is half a digest and signature |
| A declined lag repair may send under half a frame instead of no large datagram | Slightly less strict | One leaked fragment would pass |
| An unsubscribed host gets exactly 2 frames; the tunnel selects among two keys | Stricter | |
| Breaks as a state of the session, in the manifest, show file, console and compositor tests | Changed with the product, and stricter | No file or scene may end a break, and the return is checked against the input delay |
| The tally says "May be on air"; each long freeze is its own incident; `read_saved_state` ignores `health` | As strict | Health is not saved state |
| `compositor/edits` allows a mask on the last picture before a loss of 6 frames | Less strict, only toward hiding more | An unmasked picture inside the mask still fails, and only a boundary with both adjacent frames counts |
| `whip-obs` excuses a loss near stolen time | As strict without stolen time, but with smaller delta frames | See below |
| The runner [waits for a stalling machine](stalled-machines.md) | Hides no failure | Each job runs once and its result stands. CI meets fewer stalls, so it provokes fewer of the bugs that need one |

### `whip-obs` with a damaged repair

A copy of the test dropped the resent packet too, or delayed it by 300 ms, for audio and for video.

| Variant | Result |
|---|---|
| The first rewrite, which waited for 3 drops outside of stalls, with intact repairs | Timed out in 4 of 4 runs at about 40% stolen time. One had 209 stalls of 30 ms, and no video drop counted. The runner waits only for stalls of 100 ms |
| The present test, which counts repairs, with intact repairs | Passed 2 of 2, with 6 stalls each |
| The present test, with every repair of one kind damaged | All 4 variants failed |
| The assertions of both versions with no stall excused, and one repair damaged | All 4 variants failed at the expected assertion, and 2 of 2 intact runs passed |

Where stalls cover most of the run, the test proves only that 3 repairs of each kind succeeded.

### On real processes

Each case ran once, on loopback.

**[The restart record](restart-record.md).** X and Z saved a change while Y was down. Then X was killed, and Y and Z started.

| Z's disk | Z's record | Result |
|---|---|---|
| Current | Current | The group serves, with the change |
| Current | 11 s old | It waits |
| Earlier, an earlier log only, empty, or a copy of Y's | Current | It waits, and has the change once X returns |
| Without its log | Current | Z exits and names the file |
| Earlier, after a second process ran on that copy | Current | It waits |
| Earlier | Damaged, truncated, deleted, Y's, or a copy 12 s old | It waits |
| Earlier | A copy from the same moment, 1.6 s old | **The change is lost.** This is the snapshot under 10 s old with an advanced clock, which [nothing detects](startup-floor.md#a-snapshot-that-includes-memory) |

A record of 4 KiB outlives its process until a replica starts on that machine over 60 s later. The packaged unit was only read: `ProtectSystem=strict` leaves `/dev` writable.

**The relay pool.** Restarts, a second process, a leader change, revocation, a reused name and the end of a session behaved as documented. Altered and foreign credentials
were refused. A restore suspended every credential, and a revocation repeated or taken from the later backup held. Crew and viewer tokens got 403 on `/v1/relays`, and no operation
could name a pool host. A crew's stop confirmation for one returns 204. `--output-file` replaces an existing credential without asking.

**Upgrade.** Data and a backup of 0.2.2 with a show file, scenes, edits, tokens and an invitation opened whole, and each repeated API request returned its first result.
A `manifest apply` repeated with its key from 0.2.2 gets `idempotency_key_reused` if the manifest has changed since, and saves nothing.

**Encryption**, by reading. Each segment of each rendition has a random key, and the counter never repeats under it. The generator's seed is fresh for each process and
is advanced when an incarnation ends, so neither a restart nor a restore repeats a key. A join that is repeated before its first snapshot keeps the seed, but has created no key.
An unsubscribed host can read the frames that were published before its publisher applied the change, and, while it relays, what any relay sees.

## Seventh review

A model that wrote none of these changes read them.

| Change | Rating | What now passes |
|---|---|---|
| `compositor/edits` allows a second, black drawing of a frame whose successor is missing | Less strict only towards black | A page that draws a later mask early and also drops the next frame |
| `console/mask-editor` allows 3.3% of each axis at an edge | Less strict, and kept: a wrong letterbox, crop or aspect ratio errs by over 10% | A rim of up to 21 of 640 pixels that the preview does not show |
| `a_restarted_host_is_not_shed_…` | New, with a control | Nothing checks that a link that stays cut is shed after the connection's timeout |
| The recovery rule for a host that measures its uplink | Less strict, and kept for lack of a campaign with a stricter rule | An estimate that stays far too low, unless a subscription stays shed |

## Races found with injected stalls

The tests with real deadlines ran 4 to 6 at once on 6 cores, while a real-time busy loop took half or all of those cores for 100 to 300 ms every 2 s.

| Test | Cause | Replacement |
|---|---|---|
| `console/multiview` | It clicked 0.7 to 1.2 s after a new card had moved its button. Within 1 s the console asks first, and the test dismissed the question. It failed on a *fast* machine, in 6 of 8 runs; the first guess was that audio does not start | Every click by locator accepts that one question. The three tests that click at a fixed position still see it |
| `compositor/edits` | A stall after the verdict of a `clear` made timestamps later, and such frames [keep their mask](../docs/encoders.md). 2 of 10 runs failed | Only the frames that the burnt-in numbers show to have moved past the target may stay masked. Such a `clear` does not count towards the 3 exact ones |
| `encoders/stage` | The same, in 1 of about 25 runs. Pausing the encoder after a `clear` kept the mask on 1 to 4 frames | The same rule, from each picture's index |
| `encoders/mpegts` | A pause of the host renewed the reservation of a killed UDP encoder during a fixed wait of 1.5 s | After a logged pause, the test also waits until that source is closed. My first version waited for the idle pipe too, and passed until a run took that branch; a forced pause now checked it |
| `encoders/whip-obs` | [A bug of the host](bugs/restarted-obs-refused-after-pause.md) | Stricter: the host now always pauses during the offer |

The repair test of `whip-obs` failed 8 of 13 runs, because the kernel does not count these stalls as stolen time. With the stalls added to the counters that it reads, it passed 20 of 20.

`console/delivery` failed 4 of 34 runs with stalls and 0 of 4 without, and is unchanged. Its proxy drops every tenth datagram to one host and, when it stalls, is also a queue
that all links share. The host then estimates its idle downlink at 0.5 Mbps and sheds its video. A change that stopped reading random loss as a bottleneck in virtual time
still failed 5 of 84 runs, 12 at once. My first reading, a slow recovery after the loss, was wrong: the failed test never ends its loss.
