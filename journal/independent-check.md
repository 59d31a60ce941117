# Independent check of the promises

**Problem.** The lab, the checker and the product share types and assumptions, so they can share a
mistake. `web/tests/promises` was written from the promises and the manual, in another language, and reuses only the
fixture that starts `trackmesh up`. [guarantees.md](../docs/testing.md#independent-checks) has the command.

## Promises and checks

| Promise | Check |
|---|---|
| P1: consecutive versions, one effect per key, `expected_version` | `checkChangeVersions`, `checkExpectedVersions` |
| P1: nothing saved is lost, a batch is atomic, a refused change has no effect | `checkManifestContents`, on every read from a replica or host |
| P1: linearizable reads on any replica; every version in order in the event feed | `checkLinearizability`, `checkDirectorFeeds` |
| P1, P7: no answer without a majority that has caught up | `checkQuorum` |
| P1, P7: hosts never revert, and restart with a current manifest | `checkHostVersions`, `checkRestartedHosts` |
| P2: intact, in order, once, gaps flagged, never late | `checkFrameContents`, `checkFrameOrder`, `checkGapFlags`, `checkLateFrames` (500 ms at the client) |
| P3, P5: no freeze over 2 s, also without directors | `checkFreezes` |
| P3, P5: without directors, an orphan whose backup fails too finds a supplier with spare capacity | `checkFreezes`, in the step `pauseRelayAndBackup` |
| A new subscription starts within 1 s while a follower is paused; within 3 s if every host uses that follower | `checkSubscriptionStarts` |
| Changes resume within 3 s of a leader's failure, and 5 s of a restart of all replicas | `checkChangeResumption`. The leader returns after 1 or 2.7 s, so this does not prove an election |
| A gap in video causes a keyframe request at the encoder | `checkKeyframeRequests` |
| A rolling restart or a removal costs other hosts no frame | `checkLosslessSteps` |
| P4: exact frames, no payload under `blank` or `mute`, final verdicts, justified `too_late` | `checkEditedFrames`, `checkVerdictsAreFinal`, `checkRefusalsAreJustified` |
| P4: `offset_us` counts on the publisher's clock | `checkEditOffsets` |
| 99% on time with 1 to 2% loss; retransmitted and reconstructed payloads are intact | `checkLossRecovery`, `checkFrameContents` |
| A relay that stalls for a third of the time freezes nothing for over 2 s, its own tracks included | `checkFreezes` |
| A session's rate limit holds over all replicas and spares other sessions | `checkRateLimit` |
| P6, also with an encoder at twice the limit | `checkUplinkLimit`, counted by a UDP proxy |
| P8: only subscribers, nothing to a removed host, no plaintext, MTU 1,280 | `checkRecipients`, `checkRemovedHosts`, `checkDatagrams` |
| P8: revoked tokens, an invitation with another key, a removed host's restart | `checkCredentials` |

Extended runs add these. Each limit was set from the manual before its first run.

| Promise | Check |
|---|---|
| A slow downlink sheds video with its cause within 2 s, and the rest is on time | `checkDownlinkShedding` |
| After those 2 s, neither a probe nor the restoration costs an audio frame | `checkDownlinkAudio` |
| Subscriptions return within about 3 s after the capacity | `checkDownlinkRestoration` (4 s) |
| A demand that does not fit sheds only video, and every subscription is reported or on time | `checkOverloadShedding`, `checkFreezes` |
| A link that drops only large datagrams counts as failed at both ends, freezes neither, and recovers | `checkBlackHoleLinks` (1.5 s in the status), `checkFreezes` |
| A host with only such links is declared down, and up afterward | `checkBlackHoleHosts` (1.5 s) |
| A relay whose uplink is cut or suddenly slow freezes no other host | `checkFreezes` |

Not checked: partitions among replicas, a slow director connection, clock faults, unsynced writes, TLS, roles, private hosts, relay nodes,
renditions, uplinks of about 1 Mbps, intercontinental delays, upgrades, backup and restore, and size limits. P6 counts only UDP, not the director connection. P8 sees delivered frames, not which
tracks the encrypted datagrams carry.

Nor does it check a stalled local reader, two processes with one key, or these promises of 0.1.3: offload from a full supplier, a subscriber
without a backup, the order of staged subscriptions, TCP acknowledgements, a rolled-back majority, a restarted publisher whose earlier timestamps ran ahead,
no shedding from pauses or from a downlink with little headroom, large snapshots, MPEG-TS and WHIP input, and mixed releases.

Its cameras have at most 900 kbps, so it does not reach the reference load. It sees P7 only in answers and manifest versions, not in votes.
During an outage of all replicas, hosts are paused but never killed. It justifies only `too_late` refusals, and only on tracks whose client sets the timestamps.

**Each check can fail.** Every run also requires each check to reject mutations of its record. On real processes,
`trust-disk` on the rolled-back replica failed four manifest checks and two edit checks, and a host started with
6 Mbps instead of 4.5 failed `checkUplinkLimit`.

## Results for 0.1.0

All runs shared 32 cores with a load average of 50 to 120. Apart from the re-added host below, no run violated P1, P2, P4,
P6, P7 or P8.
A stall is over 100 ms in which the client or its proxy did not run.

| Build | Hosts, replicas | Cores | Stalls | Expected frames | Missed | Result |
|---|---|---|---:|---:|---:|---|
| Before 459e7f0, proxy without delay | 6, 3 | all | 0 | 165,339 | 0 | passed |
| Before 459e7f0 | 6, 3 | 2 | 4 | 112,828 | 0 | passed |
| 10b7ca2 | 6, 3 | all | 10 | 114,946 | 22 | passed |
| 10b7ca2 | 6, 3 | 2 | 63 | 90,691 | 146 | **failed**: 3 frames of one track lost in the rolling restart |
| 10b7ca2 | 6, 3 | 2 | 30 | 94,731 | 119 | passed |
| 10b7ca2 | 10, 5 | all | 53 | 328,731 | 2,094 | passed |
| 10b7ca2 | 10, 5 | all | 13 | 390,956 | 502 | passed |
| b036f3e with planner changes | 6, 3 | 2 | 30 | 106,106 | 396 | passed |
| b036f3e with planner changes | 10, 5 | 24 | 2 | 451,071 | 1 | passed; no uplink exceeded 56%, so P6 was not stressed |
| 1c2106f | 6, 3 | 2 | 11 | 115,911 | 0 | passed |

Eight more runs at low priority had up to 357 stalls, and test only safety. One ended in set-up, because two
subscriptions delivered nothing for 30 s. The first showed two faults of the client, which were fixed: its timestamps
decreased, and it counted freezes that its own proxy caused. A freeze was then excused if it started within 2 s, and ended
within 10 s, of a stall. **A run with many stalls therefore says little about P3 and P5.**

| Finding | State |
|---|---|
| Stalls of 100 to 160 ms on all links, without a cap or loss, froze video for about 4 s. In the failed run, one publisher's video delay rose from 50 to 400 ms while its audio stayed on time | accc118 and b036f3e removed two causes of false congestion. **Open:** the later run with 30 stalls still shed 5 subscriptions and froze for 2.6 s |
| On 10b7ca2, a host that was removed and added again restarted at incarnation 1, against P2. The [code review](design-review.md) found it; this check had no such step | Fixed. The new step `readmitHost` fails on 10b7ca2, and passes in the last three runs |
| `mixed-faults --hosts 8`: a host's video stayed off for 4.8 s after `drop_media` ended | Fixed by 459e7f0; two later runs passed |
| The same run: a subscription saved during a replica's pause started after 2.6 s | Not seen since the silence timeout became 2 s |
| A sudden director delay of 5 s froze new subscriptions for 6.3 s beyond a grace period of 10 s | Connection attempts now overlap |

`director-outage --hosts 8` missed no frame on the process engine. Nor did a scenario with `director_partition`,
`director_disk_loss`, `director_disk_rollback`, `director_power_loss`, `loss`, `uplink_factor` and a `director_delay` of 500 ms.

## Review of changed fault tests for 0.1.0

| Change | Verdict |
|---|---|
| `stampede` gives its victim 200 Mbps | Stricter. The victim carries 28 tracks and 103 subscriptions, and the survivors keep 25 Mbps. It departs from the reference load, whose hosts cannot meet the 15-track gate |
| `version-skew` delays the director from the start | Matches the scenario's definition, but **less strict**: it removed the only test of a sudden delay, and the defect remained (last finding above) |
| The simulated operator runs `trust-disk` | As strict for safety, since it trusts rolled-back disks too. Slightly weaker for recovery: it acts at once, even if a leader could supply the floor |
| The route-token test uses each documented method | Stricter. As before, it cannot see a route that OpenAPI omits |
| `late_delivery_tolerance_ms` of 600 | **Weaker than P2** on the process engine: a frame 999 ms old passes, though it counts as missed. The simulator allows 20 ms. The latest frame in two process runs was 431 ms old, so 100 would do unless the harness is starved |
| P6 bucket of 100 ms | Equals the reference router queue and catches any sustained excess. It passes 110% for one second, so P6 also needs a saturated uplink |
| P8 allowance for a paused subscriber | Needed, but wider than its cause: it covers every kind of host fault, for 3 s after its end |
| The campaign's six [exceptions](fault-campaign.md#checks-that-were-wrong) | Five are limited to their cause. `allow_shedding` covers **all** hosts of a session that has a private host. `exclude_shed` holds in every schedule, so a needless shed that ends is never a freeze there |
| a847401 discards inaccurate clock measurements | Stricter: it lowers the clock error that the checks allow |

After this review, `late_delivery_tolerance_ms` became 100, and the sudden delay became the built-in scenario
`director-delay`. Process and many-machine figures from earlier commits were scored with 600.

## Review of changed fault tests for 0.1.1

It covers the commits after d86b1f4 and three earlier changes. No built-in scenario of d86b1f4 changed.

| Change | Verdict |
|---|---|
| This check excused a freeze of any length that began near one stall and ended within 10 s of another | **Less strict** than its cause. A stall now excludes frames as a host fault does, until 2 s after it |
| `stampede` subscribes to `*/video-0` | As strict: the same 39 subscriptions and gates |
| The host-core network's 400 ms assertion adds instead of subtracting | The same deadline. A timestamp ahead of the subscriber's clock no longer overflows |
| 6572a47: rejected changes and altered keyframe flags fail a run, shedding does not restore protection, and percentiles include the time after a replica's loss | Stricter. Earlier `fleet` percentiles covered only the time before the fault |
| fac96d0: needless shedding counts as a freeze in the campaign | Stricter; it removes both objections of the previous review |
| c32560d allows shedding down to 0.7 while a host drops all media | Less strict than fac96d0, after seed 76619 failed. Limited to its cause, and stricter than d86b1f4 |
| 7d84404 gates each second's uplink use; 1bef66f allows 3% more with a clock step | Stricter together. The 3% covers every host of such a schedule |
| The lab counts the director connection's bytes, and its crew repeats refused clears | Stricter. Those bytes are computed from the payload and do not pass the uplink's queue |
| 5d5d898 exempted two failed hosts from an `indeterminate` verdict | **Less strict.** 58de774 fixed the pause in the product and restored the check. A cut remains a documented limit |
| 58de774 removed seed 58754 from `failed-seeds.txt` because it failed again | **Less strict.** On that commit, it froze two subscriptions for 2.4 and 5.8 s. It is back in the list after later fixes, but the manual names a variant that still fails |
| 742958d: a weak publisher needs no reserve in the validator and the property test | **Less strict**, as the design changed. 20dc72a narrowed the test's exception and added `weak-publisher-failure.toml`, which froze for at most 767 ms on three seeds |
| 5ea0175: the staging test skipped subscriptions without a reservation | **Less strict.** 20dc72a bounds them at two retirements, instead of the former one |
| a6b4e37 moved a test's assertion on duplicates before its loss | Restored for the frames after the lost one. Parity marks a frame as repaired, so `non_repair_duplicates` can miss a duplicate of such a keyframe. 8b3266a counts each fragment, and 412da48 restored the whole assertion |
| 1d86a8c: the new `disk-faults` excuses a subscription saved just before an outage | Less strict, after seed 2 failed, but it is a limit that P5 already stated. It adds the recovery rule |
| 8321a10 omits changes of failed hosts from the plan latency | Limited to its cause; the figures are not comparable with earlier ones |
| 3993d33: the simulator retransmits a hello | As strict: TCP does so |
| c7d3fe7 shortens a test's pause from 2 s to 1.5 s | As strict: a shorter pause is harder to detect, and 2 s now starts the publisher's hold |
| 665cf77 deletes a new test that could not reach its timeout | Campaign seed 77008 replaces it |
| The route retirement and MPEG-TS tests | They follow documented changes of the product. One deleted test has a successor in `split_pictures.rs` |

## Results for 0.1.1

The check gained datagram loss, stalls, bursts of changes at a leader's failure and a flood, all during its existing steps.

| Build | Seed | Hosts, replicas | Result |
|---|---:|---|---|
| 7be8128 | 11 | 6, 3 | **failed** `checkDownlinkShedding`, as it must before bca9719. No tree used a long link, so no parity was used; the delays now force one |
| 7be8128, 2 cores | 1 | 6, 3 | passed |
| efd0811 | 12 | 6, 3 | **failed** `checkDownlinkShedding`: the estimate expired under a constant cap, and all tracks of that host missed frames for another second. The manual now states these trials, and the check excludes them; the product is unchanged |
| efd0811 | 13 | 12, 5 | no result: the record exceeded the maximum length of a JSON string |
| efd0811 | 13 | 12, 5 | **failed** through a fault of the check: links moved to the hosts' first addresses and bypassed the proxy. That probably explains the 56% in the run on b036f3e, and makes the runs with 10 hosts for 0.1.0 doubtful for P6. `minProxiedShare` now detects it |
| 58de774 | 13 | 12, 5 | passed |
| 58de774, all cores and 2 cores | 1 | 6, 3 | passed twice |
| 6659cf9, two rounds | 21 | 6, 3 | passed |
| 6659cf9 | 22 | 8, 5 | passed |
| 6659cf9 | 23 | 16, 5 | passed, but only by excluding frames near its 63 stalls: 209 late frames, and 214 freezes in the steps that must lose none |

These are all runs on the product code of 345e4ad, each with `PROMISES_EXTENDED=1`. Seeds 701 to 703 used a build with a less optimized
director and command line, and the others a plain release build. A host with a slow downlink counts as failed in the frame columns.

| Seed | Hosts, replicas | Faults | Stalls | Expected frames | Missed | Longest freeze | Saved changes | Accepted edits | Result |
|---:|---|---:|---:|---:|---:|---:|---:|---:|---|
| 701 | 6, 3 | 26 | 0 | 184,377 | 8 | 200 ms | 1,336 | 1,053 | passed |
| 702 | 8, 5 | 30 | 0 | 384,142 | 0 | none | 1,453 | 1,075 | passed |
| 703 | 12, 5 | 34 | 4 | 975,032 | 0 | none | 1,483 | 1,112 | **failed** `checkDownlinkShedding` only |
| 704 | 6, 3 | 26 | 0 | 178,779 | 1 | one frame | 1,389 | 1,024 | passed |
| 705 | 7, 5 | 29 | 0 | 256,231 | 15 | 33 ms | 1,387 | 1,079 | passed |
| 706 | 12, 3 | 32 | 15 | 746,872 | 1 | one frame | 1,197 | 1,079 | passed |

P1 to P8 held in all six. Their checks of freezes and late frames also pass without the exclusion for stalls. Parity
reconstructed at least 73 fragments, and no uplink exceeded 99.3% of its limit in a second.

**Open:** in seed 703, a downlink of 1.96 Mbps for 2.8 Mbps of traffic was never detected in 8 s. Nothing was shed, peers sent that host about
5 Mbps, and it missed 2,197 frames with freezes of up to 7.8 s. No other host missed a frame. The suspected cause, which was not tested, is
c8baf1e: it requires mostly video before loss counts, and much of this host's traffic was audio.

### Final code

These are all runs on ed5d0c5, from a plain release build with `PROMISES_EXTENDED=1`. Timing changes the draws, so seed 703
limited another host's downlink than above.

| Seed | Hosts, replicas | Faults | Stalls | Expected frames | Missed | Longest freeze | Saved changes | Accepted edits | Result |
|---:|---|---:|---:|---:|---:|---:|---:|---:|---|
| 711 | 12, 3 | 32 | 11 | 803,394 | 14 | 560 ms | 1,302 | 1,129 | **failed** `checkDownlinkShedding` only |
| 703 | 12, 5 | 34 | 15 | 747,520 | 15 | one frame | 1,240 | 1,107 | passed |
| 712 | 8, 5 | 30 | 1 | 364,787 | 6 | 185 ms | 1,393 | 1,089 | passed |
| 713 | 6, 3 | 26 | 0 | 182,768 | 0 | none | 1,378 | 1,082 | passed |

P1 to P8 held in all four. Only seed 703 needs the exclusion for stalls, for 15 single frames in steps that must lose none.

**Open:** in seed 711, the slow downlink was reported after 4.5 s instead of 2 s, and its host missed audio frames until then.

## Review of changed fault tests for 0.1.2

It covers the commits from 88b61d5 to f1c5b92. No built-in scenario changed, and no seed of 88b61d5 left `failed-seeds.txt`.

| Earlier finding | State |
|---|---|
| 742958d, weak publishers | Closed by 5c8325e: the validator and the property test count exactly one freed video copy for each stream, and a scenario gates the freeze at 1.5 s. The design remains weaker than in 0.1.0, because such a repair loses frames |
| 5ea0175, two retirements | Closed by a4f58de: one retirement again, on eight seeds |
| a6b4e37, duplicates beside parity | Closed by 8b3266a and 412da48. The host still classifies its own duplicates |
| 1bef66f, 3% for clock steps | Closed by ba27a6e. The gate of 1.0 then failed twice more, and 8e7e3e0 and 68373ab fixed the pacer |

| Change | Verdict |
|---|---|
| 34a514d: a frame of an earlier subscription no longer ends the exclusion for one that was saved just before a director fault | **Less strict**, after two seeds failed. The old rule demanded more than P5, but the new one also excused a route that was never withdrawn. 51e9edb limits it to its cause |
| f1c5b92 extends that exclusion to a reply within 20 ms after the fault began | **Less strict**, after seed 900183 of the final campaign failed, but limited to a case that P5 excludes. Both freezes began when the grace period ended, before the host fault. No test rejects a reply after more than 20 ms |
| ca0f39c turns data loss beyond a minority into a crash | As strict: all simulated disk faults were crashes before. P7 also covers a rolled-back majority whose changes another replica holds, which the campaign never draws |
| 47e41c7 gives simulated replicas stored logs | Stricter. It changes what the listed seeds with disk faults exercise |
| 193270a counts a publisher as weak if its audio exceeds its budget | Less strict than 5c8325e, after a random history failed, and stricter than 88b61d5. The validator now shares the planner's budget formula; the property test has its own |
| 785fe7a lets the model's peers send padding; d0f7722 permits no false decrease | As strict, and stricter. The simulator's new tests allow 5 s for a restoration that the manual puts at about 3 s |
| 6c8d28f and 21b8692 listed seeds 702350 and 600983 | **They tested nothing**: both had failed under a modified generator. 94a67ef stores the schedules. They equal the originals, except that seven omit a recovery rule for which they are too short |
| 94a67ef keeps five failing schedules out of the test | **Open**, and stated in the manual. Four still freeze for 2.25 to 2.8 s. 710242 passes without a fix of its own, and is now run |
| 7463638 and 8e7e3e0 add cases to existing tests | Stricter |
| e4ceaa0 simplifies the `SmallMap` test | As strict: the second search path is gone |

**Two unchanged tests depend on their seed.** The scenario of `repair_does_not_overload_downlinks_with_little_headroom` has no fault, and
fails on 1 of the seeds 1 to 30, against 3 on 0.1.1. Seed 4 sheds and reports 32 subscriptions, for up to 14 s.
`paced_cross_traffic_meets_no_full_queue` reportedly passes on about 10 of 30 network seeds; this review did not repeat that measurement.

## Results for 0.1.2

The exclusion for failed downlink trials is removed, and a slow downlink must be in every status from 2 s on, instead of in one.
All runs are extended, except those of seed 1. They ran at low priority with a load average of 20 to 80.

| Build | Seed | Hosts, replicas | Stalls | Expected frames | Missed | Longest freeze | Result |
|---|---:|---|---:|---:|---:|---:|---|
| 0.1.1 | 801 | 6, 3 | 3 | 275,116 | 68 | 2,299 ms | **failed** the three downlink checks and both black-hole checks, as it must, and `checkFreezes` |
| Rehearsal | 801 | 6, 3 | 2 | 243,943 | 31 | 744 ms | passed |
| Rehearsal | 703 | 12, 5 | 64 | 1,064,826 | 1,015 | 649 ms | passed; the checks were stopped after 10 minutes and run on the saved record |
| Rehearsal | 711 | 12, 3 | 19 | 1,272,453 | 594 | one frame at most | passed |
| Rehearsal | 1 | 6, 3 | 0 | 138,135 | 2 | one frame | passed in 121 s |
| Rehearsal | 802 | 12, 3 | 0 | 1,500,755 | 20 | 242 ms | passed; from here on, the client needs less memory |
| 2a21bc8 | 703 | 12, 5 | 0 | 1,488,131 | 6 | 100 ms | passed |
| 2a21bc8 | 711 | 12, 3 | 0 | 1,482,643 | 33 | 268 ms | passed |
| 2a21bc8 | 901 | 6, 3 | 0 | 284,122 | 24 | 367 ms | passed |
| 2a21bc8 | 902 | 8, 5 | 0 | 585,014 | 5 | 33 ms | passed |
| 2a21bc8 | 903 | 12, 3 | 45 | 1,371,686 | 22,099 | 1,392 ms | **failed** `checkLateFrames`, `checkDownlinkAudio` and `checkDownlinkShedding` |
| 2a21bc8 | 904 | 12, 5 | 33 | 1,389,606 | 23,498 | 890 ms | **failed** `checkLateFrames` and `checkDownlinkAudio` |
| 2a21bc8 | 905 | 12, 3 | 1 | 1,498,835 | 13 | 367 ms | passed |
| 2a21bc8 | 906 | 12, 5 | 0 | 1,510,001 | 3 | 101 ms | passed |
| 2a21bc8 | 1 | 6, 3 | 0 | 140,613 | 0 | none | passed in 91 s |

The rehearsals used a less optimized build from before aa9e00e; 2a21bc8 is a plain release build. In seeds 703, 711, 901 and 902 on it, the
slow downlink was reported within 1 s, and all subscriptions returned 0.7 to 2.5 s after the capacity. The status showed a black hole
after 0.7 to 0.9 s for a host, and 1.2 to 1.4 s for a link. The manual had stated about 500 ms, and was corrected.

**Seeds 903 and 904 failed, and were not repeated.** They ran at the same time, and their violations lie in the same 20 s, in which two
analyses of earlier records ran at a higher priority, beside a campaign. Both clients and both proxies then stalled for up to 370 ms.

| Violation | Evidence |
|---|---|
| 10 frames reached the client after 500 to 506 ms | No host reported a delay over 390 ms. The rest was spent outside the hosts' measurement |
| Seed 903: the downlink was reported after 3.9 s, and 63 audio frames were missed after 2 s | Delays at the other hosts were also near the deadline until then, and the stalls had already shed video |
| Seed 904: 14 audio frames were missed after 2 s, although the report took 1.1 s | The proxy still paused for up to 76 ms, against its queue of 100 ms. No stall was recorded in that step, so this is the least certain case |

Starvation is the probable cause. Seeds 905 and 906 were added to test that; they support it, but do not prove it.

**Open:** those stalls lowered an uplink estimate to a tenth of its capacity, and up to 94 subscriptions were shed. Without the exclusion for stalls,
the longest freezes are 6.7 and 13.3 s. Under such starvation, the 2 s of P3 and of the downlink detection do not hold.
The checks of P1, P4, P6, P7 and P8, and those of order and duplicates, passed in every run.

### After the last repair fix

Another model ran the unchanged extended check on 42fc9cb, three runs at a time, on a machine that ran nothing else. The list was fixed
beforehand. Seeds 903 and 904 test the starvation diagnosis, and do not replace their failures above.

| Seed | Hosts, replicas | Stalls | Expected frames | Missed | Longest freeze | Result |
|---:|---|---:|---:|---:|---:|---|
| 903 | 12, 3 | 0 | 1,508,341 | 33 | 400 ms | passed |
| 904 | 12, 5 | 2 | 1,527,406 | 13 | 267 ms | passed |
| 907 | 6, 3 | 0 | 285,751 | 15 | 395 ms | **failed** `checkDownlinkAudio` and `checkDownlinkShedding` |
| 908 | 8, 5 | 1 | 559,006 | 22 | 454 ms | **failed** the same two, and `checkBlackHoleHosts` (not down after 2.2 s) |
| 909 | 12, 3 | 1 | 1,395,028 | 205 | 1,247 ms | passed |
| 910 | 10, 5 | 1 | 941,476 | 9 | 267 ms | passed |

The machine waited 71 CPU s for its hypervisor in the first three runs, and 1,077 s in the others. The checks of P1 to P8 passed in all six.

Starvation does not explain seed 907. Its slow downlink was not in every status from 2 s on, and that host missed 12 audio frames after 2 s.
No record of either failure was saved. Three attempts to capture one (907 twice, 908 once) passed, so the fault depends on timing.
A loop of that step [reproduced late detections, and 0.1.3 removes their cause](downlink-estimator.md#detection-before-the-overflow).

## Review of changed fault tests for 0.1.3

It covers the commits after 2302f1c, up to 233cf6e. No built-in scenario or checker rule changed, and no seed left `failed-seeds.txt`.

| Change | Verdict |
|---|---|
| 5fcdb4b requires immediate publication only of ffmpeg's pictures, and the timing tests send its SDT | **Less strict** on the delay of other muxers, as the product changed; a test bounds it at one picture. Stricter on truncation and on ffmpeg's first keyframe |
| 1637d7c counts a TCP acknowledgement when its delayed message arrives | As strict, although it followed the failure of seed 918769: a kernel cannot acknowledge earlier. A paused host's acknowledgements still count |
| 6530085 draws a rolled-back majority for multiples of 70 | Stricter for P7, and no listed seed is such a multiple. Those seeds lose their other director faults and the single failure, so 1.4% fewer schedules have the freeze limit |
| 9c6e616 expects five repair causes; the four open schedules are now run | Stricter |
| 8cbe403 accepts any order of replicas | As strict: each replica once per cycle, at the same times. A new test requires the hosts to spread |
| 233cf6e permits leaving a replica once in 2 s, instead of 10 s | **Less strict** than e382a5e's new test on the reconnection rate, as the product changed. Stricter in that a postponed deadline must expire later |
| cc2a711: control hosts record their own faults | As strict: the same faults, recorded when they are applied |
| 835e7e4 splits a message of `checkDownlinkShedding`; 1681f2a and 470ebf6 extract test functions | As strict: the same conditions, seeds and workloads |
| 0e7928a adds seed 4; f8ebbc5 adds a restart without idle time; c2f9603 asserts a snapshot's length | Stricter |
| db97bf9 halves the uplink of a new test, and counts its pings | Stricter |
| The tests of WHIP, NAT, padding requests and the replicas' network; the seeds of `peer_message` | As strict: they follow changed signatures, or add cases |

| Finding of the code review | State |
|---|---|
| A rolling restart moved every host to one replica, so no peer could announce a subscription. In that replica's pause, six started after 1.9 to 2.1 s | 8cbe403 gives each host its own order. All hosts of a small session can still share a replica |
| One delay of 30 ms on most links suspended the detection of a lagging replica for 5 s. After one delay of 70 ms, 1 of 8 publishers started after 2.1 s, and after longer stalls 4 of 4. Otherwise, 37 of 37 started within 370 ms | Fixed by 233cf6e. After the same delay of 70 ms, 18 of 18 started within 370 ms |
| An offload could form a cycle through an orphan's backup | Fixed by 38a37de |
| A keyframe that a restarted publisher held back ended the request for one | Fixed by e51e651 |

## Results for 0.1.3

On 0.1.2, `checkSubscriptionStarts` fails as it must: the paused follower's three publishers started after 2.3 s.
These rehearsals used a less optimized build, with a load average of 70 to 110.

| Build | Seed | Hosts, replicas | Stalls | Expected frames | Missed | Slowest subscription start | Result |
|---|---:|---|---:|---:|---:|---:|---|
| 0e3635e | 1 | 6, 3 | 0 | 167,531 | 0 | 366 ms | passed in 107 s |
| 0e3635e, extended | 812 | 8, 5 | 41 | 567,699 | 7,714 | 341 ms | **failed** `checkFreezes` and `checkLossRecovery` |
| 6813723, extended | 824 | 6, 3 | 3 | 303,771 | 9 | 356 ms | passed |
| 6813723 | 825 | 7, 5 | 1 | 256,042 | 0 | 306 ms | passed |
| 6813723, 2 cores | 1 | 6, 3 | 1 | 161,103 | 0 | 307 ms | passed in 109 s |

**Open:** in seed 812, stalls of 100 to 280 ms ended just as `eraseDisk` removed the quorum. The tracks of one live host, and several to two hosts,
then froze for up to 5.8 s, until the directors returned. [The leader's log](host-liveness.md#a-false-down-status-before-a-director-outage) points to a plan that omitted that host,
and that no leader could replace. The run was not repeated. 68ae08f adds this case to the limits of P5; 107827c only makes a false down status rarer.

### Release code

These are all runs of a model that wrote neither the product nor the check, on a plain release build of 722a528 with `PROMISES_EXTENDED=1`.
The list was fixed beforehand: four seeds that had failed on earlier code, and eight unused ones. Seed 609 had failed two downlink checks on 0.1.2.
Four ran at a time, on 8 cores each. **All twelve passed, without a client stall**, so no frame was excluded for one.

| Seed | Hosts, replicas | Faults | Expected frames | Missed | Longest freeze | Saved changes | Accepted edits |
|---:|---|---:|---:|---:|---:|---:|---:|
| 609 | 8, 5 | 36 | 641,694 | 6 | 67 ms | 2,296 | 1,763 |
| 812 | 8, 5 | 36 | 645,779 | 13 | 398 ms | 2,230 | 1,709 |
| 907 | 6, 3 | 32 | 307,783 | 41 | 603 ms | 2,170 | 1,659 |
| 908 | 8, 5 | 36 | 640,934 | 38 | 334 ms | 2,327 | 1,744 |
| 921 | 10, 5 | 38 | 1,089,408 | 23 | 268 ms | 2,351 | 1,810 |
| 922 | 10, 3 | 36 | 1,070,312 | 4 | 66 ms | 2,319 | 1,768 |
| 923 | 9, 5 | 37 | 850,042 | 7 | 169 ms | 2,318 | 1,751 |
| 924 | 6, 3 | 32 | 309,073 | 7 | 82 ms | 2,205 | 1,696 |
| 925 | 9, 3 | 35 | 841,591 | 18 | 204 ms | 2,254 | 1,720 |
| 926 | 6, 5 | 34 | 315,801 | 3 | 66 ms | 2,220 | 1,669 |
| 927 | 7, 3 | 33 | 458,577 | 29 | 332 ms | 2,243 | 1,663 |
| 928 | 8, 3 | 34 | 635,694 | 0 | none | 2,293 | 1,743 |
| All | | 419 | 7,806,688 | 189 | 603 ms | 27,226 | 20,695 |

In nine runs, the longest freeze was in the step that slows another host's downlink. No uplink exceeded 99.1% of its limit in a second.
The status was read every 100 ms.

| Time until | Longest | Limit |
|---|---:|---:|
| A slow downlink is reported | 630 ms | 2 s |
| Its subscriptions return after the capacity | 2,672 ms | 4 s |
| A link that drops large datagrams is reported; is reachable again | 946 ms; 835 ms | 1.5 s |
| A host that drops them is down; is up again | 936 ms; 926 ms | 1.5 s |
| A subscription starts while a follower is paused | 358 ms | 1 s |
| A change is saved after a leader's failure | 719 ms | 3 s |
| A change is saved after a restart of all replicas | 905 ms | 5 s |

**The finding of seed 812 remains open.** Its failure followed stalls, which a seed does not reproduce. These runs say nothing about a starved machine.

### Rolling upgrade from 0.1.2

A temporary driver used the check's clients and proxy with 6 hosts and 3 replicas, without datagram loss. In mid-show, it stopped each node with SIGTERM
and started it on 0.1.3. Besides the usual changes and edits, it removed and added a subscription to every publisher after each node. Each order ran once.

| Order | Expected frames | Missed | Saved changes | Accepted edits | New subscriptions | Slowest start after saving | Longest gap of a restarted host's tracks and subscriptions |
|---|---:|---:|---:|---:|---:|---:|---:|
| Directors first | 88,944 | 0 | 779 | 556 | 172 | 95 ms | 379 ms |
| Hosts first | 90,980 | 0 | 760 | 548 | 174 | 93 ms | 380 ms |

No other subscription skipped a sequence number, and the manifest, delivery, edit and traffic checks passed. With five deliveries deleted from a record,
the driver reported five missed frames. No node failed while the releases were mixed, so a repair between releases is untested.

### After the shorter readiness read

be8e77e repeats a starting replica's readiness read after 1 s instead of 3 s. A model that wrote neither the product nor the check repeated the check
on a plain release build of it, with `PROMISES_EXTENDED=1`. These are all runs, on unused seeds that were fixed beforehand.
Three ran at a time, on 5 or 6 cores each. **All six passed, without a client stall.**

| Seed | Hosts, replicas | Faults | Expected frames | Missed | Longest freeze | Longest time until changes resume |
|---:|---|---:|---:|---:|---:|---:|
| 931 | 6, 3 | 32 | 309,726 | 0 | none | 824 ms |
| 932 | 6, 5 | 34 | 312,288 | 19 | 298 ms | 779 ms |
| 933 | 8, 5 | 36 | 636,339 | 14 | 202 ms | 687 ms |
| 934 | 6, 5 | 34 | 313,934 | 38 | 500 ms | 684 ms |
| 935 | 6, 3 | 32 | 309,596 | 35 | 431 ms | 719 ms |
| 936 | 8, 3 | 34 | 634,909 | 138 | 407 ms | 740 ms |
| All | | 202 | 2,516,792 | 244 | 500 ms | 824 ms |

Reading the commit showed no risk to P1 or P7. The cancelled read writes nothing, a timeout never makes a replica ready, and the floor is unchanged.
The timeout also covers applying the log up to the read index, and each attempt gets a new index. So a restarted follower that stays
1 to 3 s behind under continuous writes now remains unready, although it votes. No run set up that case.

## Partition check

This is the work of a model that wrote none of the product. It read the promises and the manual, not the product's code or the other checks.

**Problem.** The first check has no partitions, no separate control links, no restores and no long edit lists, and 0.1.3 passed it with
wrong answers in each. `web/tests/partitions` records a second client's requests and frames while those faults happen.
[guarantees.md](../docs/testing.md#independent-checks) has the command.

The show has six performers, one of them private, a relay node and three replicas, each in its own network namespace. Every performer subscribes to
the video and audio of all others. Two uplinks are too slow for five copies, so hosts relay. Throughout, two writers save changes,
each track is hidden and cleared about once a second, and every host's and replica's manifest is read every 150 ms.

| Promise | Check | Holds under any load |
|---|---|---|
| P1: a version has one content, with exactly the saved changes up to it | `checkManifestContents` | yes |
| P1, P7: linearizable replicas; no host reverts, across restarts, restores and rollbacks | `checkVersions` | yes |
| P1: a replica without a majority neither saves nor reads | `checkMinorities` | yes |
| P1, P4: one idempotency key has one result | `checkRetries` | yes |
| P2: intact, in order, once, gaps flagged, reported delay at most 400 ms | `checkFrameOrder` | yes |
| P2: at most 500 ms from the encoder to the player | `checkFrameAges` | no |
| P3, P5: no freeze over 2 s; no lost frame under 2,600 scheduled edits and 50 a second | `checkFreezes` | no |
| P4: exactly the edits in force, except at the `exposed_hosts`; no payload under `blank` or `mute` | `checkEditedFrames` | yes |
| P4: no limit refuses scheduled edits, `blank` or `mute`; edits are accepted through peers | the steps | yes |
| P5, P8: changes, removals, fences and edits arrive through peers, over up to four hops; a returning host resumes without directors | `checkWaits` | within 20 s; within 2 s is a time check |
| P6, with the director connection; P8: a private host exchanges packets only with the relay node and the replicas | `checkTraffic`, from nftables counters | yes |
| P8: no frame that was captured after its host had applied the unsubscription | `checkRecipients` | yes |
| Only replaced and removed processes exit | `checkExits` | yes |

Not checked: masked pixels, forged or replayed control messages, delay and loss on links, clock faults, renditions, a single empty disk, edits made after a backup, and the edits of a removed track.
Replicas are not required to be linearizable between a rollback of all disks and the new epoch. A frame's age is not checked across a pause of its subscriber.

**The checks fail on 0.1.3.** Each step ran alone on 46bd78b, with seed 1 unless stated.

| Step | Wrong result |
|---|---|
| `healOnlyMediaLinks`, seeds 2 to 4 | 490 to 1,716 frames lack an `indeterminate` blank or mute; media does not resume |
| `replacePartitionedPublisher` | 434 frames lack an edit in force, the first an `accepted` one; the old process is never fenced |
| `removePartitionedSubscriber` | 14 frames lack an `accepted` blank |
| `removeWithoutControlLinks` | The removed and the unsubscribed host keep receiving; the blank stays `pending` |
| `controlOverSeveralHops` | No change arrives; the blank is refused |
| `pauseBeforeOutage`, `cutBeforeOutage` | The host stays frozen until the directors return |
| `retryAcrossPausedReplica` | One key is refused and saved |
| `restoreBackup`, `rollBackDisks` | One version names two manifests; after the restore, hosts go from version 9 to 7 |
| `floodEdits` | 1,747 edits are refused for a limit, the blank stays `pending`, and the track freezes for good |

`partitionWithLeader`, `pauseDuringOutage`, `cutDuringOutage` and `restartWithPendingEdit` pass on 0.1.3, and so did `unsubscribeBeforeOutage`, which races with the planner.
It has no fault that `checkFrameOrder`, `checkMinorities`,
`checkTraffic` or `checkExits` would find, so for these only the minimum counts of judged cases show that they ran.

**Faults that it found after the first fixes.**

| Step | Promise | Result | State |
|---|---|---|---|
| `removePartitionedSubscriber` | P4 | A blank is `accepted` while a removed host delivers the unblanked frames of the replaced publisher | Fixed by d5bd15a |
| `replacePartitionedPublisher` | P4 | `exposed_hosts` omits a host whose replaced process still subscribes, and delivers unmuted audio | Fixed by d5bd15a |
| `unsubscribeBeforeOutage` | P8 | A host delivers a track that its own manifest no longer subscribes to, until the next plan | Fixed by d5bd15a |
| `removePartitionedPublisher` | P4 | The publisher's removal makes a pending blank `indeterminate` without naming the subscriber that still delivers its frames | Fixed: the verdict names every performer that is not up |
| `cutWithEditBeforeOutage` | P5 | After an edit became `indeterminate` during its cut, a host publishes nothing until the directors return | **Open**; the manual excuses it |
| `rollBackDisksWithoutHosts` | P1 | Versions are issued twice if no host can reveal a rollback | **Open**; the manual excuses it |

The two open steps fail, and are not in the default run. The product also lets an edit be `accepted` while two replaced
processes deliver to each other; the check would report that, but no run drew it.

**Results on 3d9e1b0**, a development build, with a load average of 30 to 60 on 32 cores. Before the fixes, 15 seeds of `combineFaults` ran,
and a track carried 10,000 scheduled masks without a lost frame.

| Run | Stalls | Right answers | Time checks |
|---|---:|---|---|
| Default, on 2 cores, in 105 s: 74,885 frames, 4,005 edits, 329 changes | 469 | passed | inconclusive: 17 frames of up to 632 ms; longest freeze 1.4 s |
| Default steps, seeds 8 and 9, on all cores, in about 90 s each | 242, 231 | passed | passed |
| The three fixed steps, seed 2, 5 rounds | 112 | passed | inconclusive: 3 frames |
| `combineFaults`, seed 21, 16 rounds | 125 | passed | passed |
| `combineFaults`, seed 42, 20 rounds | 149 | **failed**: the removed publisher above | passed |

**Results on 2b5d9f4**, with `PARTITIONS_STRICT=1`. The default steps with 10,000 scheduled masks passed, and so did `combineFaults` with 20 rounds
on seeds 42 and 51. On seed 52, an unsubscribed host delivered one frame, 190 ms after a cut had ended. That cause was not found. The search
showed another gap, which 8a89e6b closes: a host that had never applied the subscription delivered from an older route. On 8a89e6b,
the default steps and seeds 52 and 53 pass, which does not show that the first cause is gone, because timing differs between runs.

**Corrections of the check.** It first required the plan's `manifest_version` to follow a change of only a layout, which nothing promises.
And it reported an `indeterminate` next-frame `clear` that a partitioned publisher applied 1.3 s before the verdict's target, but after the request.
Only the hosts in `exposed_hosts` may now show such an edit from the time of its request. It required a `clear` to take effect after its track had been removed.
A frame with a reported delay of 382 ms reached the client after 503 ms without a stall of 100 ms, so stalls now count from 50 ms.

## The rules in 0.3.0

Each of its checks must also reject a mutated record. A frame is missed after 400 ms and violates P2 after 500 ms. A failed host's own frames,
and those around a stall of the client, are not expected from 400 ms before until 2 s after.

## The new parts of 0.3.0

This is the work of a model that wrote none of the product. It listed the promises anew from the requirements and the manual, and read the product's code only to trace a failure.

**Problem.** The two checks above carry opaque payloads. They see no pixel, no pool machine, no bus and no break.
A temporary driver, which is not kept, recorded real processes: three replicas, two pool machines and six performers, of which one is private and one has a fast uplink and no program.
Two cameras sent H.264 at 720p and 15 frames/s, with the picture's index in its top rows. Three voices and a talkback microphone sent a tone, two tracks had opaque payloads,
and one encoder had 1.5 s of delay and stated no capture time. Throughout, writers resized slots, moved subscriptions between buses, started breaks, and submitted and cleared edits.
After the run, libavcodec decoded every picture of `/v1/frames`, `/v1/published-frames` and `/v1/output`, and the outputs' audio.

Every 3.5 s came one of 15 faults. A host or pool machine was killed, paused or stopped; a stage or the leader was killed or paused; a host lost the directors or everyone;
a replica lost its disk or restarted beside a dead one; or all replicas were killed.

| Promise | Check |
|---|---|
| A saved change is never lost, reads are linearizable, and no host reverts | Each change has its own version; a read on a random replica follows each; the final subscriptions equal a model's |
| Frames arrive in order, once and never late, also across a change of rendition | Sequence numbers and timestamps; the decoded index is that of the published picture; a switch starts with a keyframe |
| An edit applies to exactly its frames, or is refused; a verdict is final | Each frame's edits, except at `exposed_hosts`. In each picture of each rendition, six regions are black exactly while they are masked. No payload or picture under a `blank`, and no tone under a `mute` |
| No `clear` starts before its request, and nothing captured under an edit airs after it | Targets against request times; the capture time in each payload of the delayed encoder |
| Talkback and a break are never on a program or an output, also after the break | No payload or tone from the time at which either end applied the change until the request that ends it |
| Only subscribers read a track; a relay cannot | No delivery after an unsubscription. The memory of each relay and pool machine holds no plain payload, and that of a subscriber does |
| Other subscriptions resume within 2 s of a failure, also below a pool machine or a relay that does not subscribe | The longest gap of six steady subscriptions around each fault |
| Changes resume without an operator, and leadership moves to a near majority | The time until a change is saved; the leader at each cut of a region |
| After a restore, versions rise, credentials are suspended, no edit is `accepted`, media continues, and a running publisher keeps its edits | The same pixel checks, 403 before the confirmation, and 401 after a repeated revocation |

With edit targets moved by 70 ms, and the times of requests moved too, a record failed 13 kinds of these checks, among them all that read masks, blanks, mutes and breaks from pixels and sound.

### Results

These are all complete runs of 100 to 110 s, two at a time on four shared cores. In *double* runs, each fault of a host, stage or pool machine overlaps one of the directors.

| Code | Seed | Variant | Faults | Frames | Pictures | Switches under an edit | Result |
|---|---:|---|---:|---:|---:|---:|---|
| Before the clock's fix | 2 | | 17 | 105,506 | 14,133 | 112 | passed |
| | 3 | B-frames | 18 | 111,785 | 14,161 | 106 | **failed**: the clock, below |
| | 4 | | 19 | 125,003 | 15,858 | 122 | passed |
| | 5 | No pool; only hosts fail | 18 | 108,633 | 15,176 | 164 | passed |
| | 7 | B-frames, 3% loss | 22 | 126,974 | 16,693 | 141 | an error of the check |
| | 8 | Double | 29 | 118,269 | 16,386 | 121 | an error of the check |
| | 9 | Double, B-frames, 3% loss | 29 | 124,854 | 16,702 | 106 | an error of the check |
| After it | 3 | | 20 | 117,118 | 16,405 | 146 | passed |
| | 10 | Double, B-frames, 3% loss | 29 | 120,549 | 15,968 | 101 | passed |
| | 11 | Hosts fail, and the leader is paused | 20 | 115,784 | 15,278 | 130 | passed |
| With plans around cuts, and gentler probes | 12 | Double, B-frames | 26 | 123,661 | 16,437 | 132 | passed |
| | 13 | | 18 | 113,319 | 15,527 | 145 | passed |
| A branch with the fix of a leaving relay | 14 | No pool; only hosts fail | 17 | 112,881 | 14,417 | 150 | passed |
| A branch with the fixes of restores and lossy downlinks | 15 | Double, 3% loss | 28 | 126,713 | 17,315 | 137 | passed |

The first seven used a release build, and the others development builds. No run had all of the last fixes together.
In all, they have 7,613 changes, 7,251 edit commands and 136,163 masked regions. No hidden pixel was shown. In the runs that passed, the longest gap at another host was 246 ms,
and changes resumed within 1.3 s. A pool machine was a parent in 3,238 of 3,916 sampled plans, and the fast performer in 665.

| Further case | Result |
|---|---|
| The only relay between two sides unsubscribes: plainly, without a director link, while paused, before a restart of the publisher or of the leader. Then it is removed | It went on relaying until its removal. Of about 100 later frames in each case, it delivered none and had none in memory |
| Five replicas in three regions, with 5 cuts of the leader's region | The distant replica led at no cut. Changes stopped for 1.0 to 1.1 s, and no check failed |
| A restore with running hosts, with a paused publisher, and with a restarted pool machine | Lost masks and mutes stayed in force, and the longest gap was 0.53 s. **A lost break ended** |
| After that fix, a lost break and a lost move to the monitor bus: with running hosts, a paused or restarted publisher, two restores with or without a confirmation between them, a resume before the confirmation, and a rollback of all disks | Nothing aired in these 7 runs, and the voices returned at the resume |
| The same, after a restart of both the publisher and a listener | 0.2 s aired, until a running host had joined. [That remains](breaks.md#a-restore), and the manual says to repeat such a break |

### Findings

| Finding | State |
|---|---|
| A replica that was paused for 1.0 to 1.2 s answered its hosts' waiting pings before its clock included the pause. They set their clocks back by up to 340 ms, for up to 7 s. Edits with `offset_us` were `accepted` 288 ms early, and 230 ms of a break aired | Fixed: a replica answers only from a verified clock. Before, 7 of 24 such pauses set a clock back by over 20 ms; after, 0 of 30 |
| A restore ends a break that began after the backup. Its audio aired 0.3 to 0.6 s after the confirmation, although lost mutes stay in force | Fixed: a running host [reports what it has off air](breaks.md#a-restore) |

**Errors of the check.** In seed 7 it took audio for talkback that was captured after the listener had been unsubscribed. In seeds 8 and 9 it charged a failed host's own gap to the simultaneous fault of the directors.
A first run of seed 8 started a pool machine twice, and gave no result. Seed 3 also had one audible packet in a break, on the output of a host that had just resumed. That host had received no frame then,
so it is probably the decoder's overlap with the audio from before the pause.

**On the released code.** Seeds 16 and 41 of the show, with 37 faults and 232,968 frames, and six pauses of a replica, found no violation in the release build with all fixes.

### Reproductions of earlier bugs

141 scripts from earlier independent tests reproduce the bugs of 0.2.2 and before. They ran before these fixes, with the upgrade steps `--key-file`, `?format=opaque` and `confirm-restore`.

| Result | Scripts |
|---|---:|
| Right, including all 15 of bugs that were open in 0.2.2 | 128 |
| Right after another documented step: named tracks, `end_edits`, or a declared rendition | 7 |
| Right once it got more attempts to connect to a follower | 1 |
| A restart of all replicas took 9.8 s on one shared core; right on four | 1 |
| The trigger no longer exists: a group of one grows, or a frame leads the clock | 4 |

The 15, and the 12 scripts for the history of edits and versions, were right again on the build of seed 15.
Of 19 scripts for the faults of 0.1.3, 18 are right. In the other, a subscriber without a slot waits 7.9 s for the encoder's keyframe, which is a [known issue](../docs/known-issues.md); with a slot it does not wait.
28 stored scenarios ran in the simulator. Seven miss a gate, and none breaks a promise.

### Review of changed tests

These were judged by reading each diff.

| Change | Verdict |
|---|---|
| The two checks above record again until each step has evidence without stalls | At first less strict: shares were added, so two recordings could hide the same half of a step. As strict now that a step counts with its best recording. An intermittent late frame that coincides with a stall is excused, and a later recording then supplies that step |
| They also count stolen time, and the stalls of each core | As strict, since an excused step needs another recording |
| A short loss in a rolling restart was to be excused within 24 s of a stall | **Refused.** It repeated a run until it passed, and blamed the failure timeout, which a handover does not use. The loss was [a fault of the product](repair.md), and is fixed |
| `cutWithEditBeforeOutage` waits for its verdict | At first without a limit; as strict with the step's own 3 s |
| `compositor/edits` and `encoders/stage` allow black on frames that a stall moved past a `clear` | Accepted. They only hide more, and `compositor/edits` still needs three exact boundaries. In `stage`, jitter can excuse one black frame |
| `compositor/edits` allows a second drawing before a missing frame | Less strict, only toward black. An early mask passes if the page also drops the next frame |
| `mask-editor` allows 6 pixels for each edge | Less strict. That is 3.3% of each axis, also inward. Comparing the operation with the drawn rectangle would need no such tolerance |
| The console's tests accept the question about a moved button | As strict: the tests of that question opt out, and one now requires that none appears |
| `encoders/mpegts` waits for a closed source after a logged pause | As strict without a pause |
| `a_restarted_host_is_not_shed_while_it_opens_a_long_link` | A new test, with a control. It does not check that a long link which stays cut is shed |
| The recovery rule accepts any estimate of a host without a limit | **Less strict**, and that is the default host. An estimate that stays low shows only if a subscription stays shed, not if it stays downgraded |

### Not covered

- That the key changes. The driver sees only that an unmodified host decrypts nothing; the tests `key_changes` and `forgery` look inside.
- Crops, moving masks, WHIP and MPEG-TS input, the pages, isolated recordings and the multiview, under these faults.
- More than one session on a pool machine, delay on the hosts' links outside the regional run, and more than six hosts.
- The reproduction for unread responses, which needs a manifest of several megabytes.
