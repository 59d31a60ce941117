# Independent check of the promises

**Problem.** The lab, the checker and the product share types and assumptions, so they can share a
mistake. `web/tests/promises` was written from the promises and the manual, in another language, and reuses only the
fixture that starts `trackmesh up`. [guarantees.md](../docs/guarantees.md#independent-check) has the command.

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
| A rolling restart or a removal costs other hosts no frame | `checkLosslessSteps` |
| P4: exact frames, no payload under `blank` or `mute`, final verdicts, justified `too_late` | `checkEditedFrames`, `checkVerdictsAreFinal`, `checkRefusalsAreJustified` |
| P6, also with an encoder at twice the limit | `checkUplinkLimit`, counted by a UDP proxy |
| P8: only subscribers, nothing to a removed host, no plaintext, MTU 1,280 | `checkRecipients`, `checkRemovedHosts`, `checkDatagrams` |
| P8: revoked tokens, an invitation with another key, a removed host's restart | `checkCredentials` |

Not checked: partitions, packet loss, clock faults, unsynced writes, TLS, roles, private hosts, relay nodes,
renditions, the shedding policy, backup and restore, and size limits. P8 sees delivered frames, not which
tracks the encrypted datagrams carry.

**Each check can fail.** Every run also requires each check to reject mutations of its record. On real processes,
`trust-disk` on the rolled-back replica failed four manifest checks and two edit checks, and a host started with
6 Mbps instead of 4.5 failed `checkUplinkLimit`.

## Results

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
decreased, and it counted freezes that its own proxy caused. A freeze is now excused if it starts within 2 s, and ends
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

## Review of changed fault tests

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
