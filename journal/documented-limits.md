# Limits and defects that the documents had recorded

A model read the manual and this journal at commit a66702a, and listed each limit or open defect that they describe. Many were bugs with a caveat.
This page gives the outcome of each. *Open* means a row in the [known issues](../docs/known-issues.md), and *forced* a limit with its reason.
Entries of both sources that describe the same thing share a row.

## Lost changes and wrong answers

| Recorded as | Outcome |
|---|---|
| After a rollback of all disks, one version names two manifests | [Fixed](bugs/rollback-reuses-versions.md), except with clocks that are behind and no running host, which that file shows to be forced |
| A restore, a rollback of all disks or `trust-disk` loses later changes | Forced: no replica has a copy, or the operator waived the wait for it |
| A restore ends a later `blank` | [Fixed](bugs/restore-airs-hidden-media.md) |
| A restore undoes revocations | [Fixed](bugs/restore-undoes-revocations.md) where the later state is found or given; otherwise open |
| `apply` ends the edits of a track that it omits | [Fixed](bugs/apply-ends-edits.md) |
| Connected hosts deliver a replaced process's frames without an edit; two replaced processes | [Fixed](bugs/edit-accepted-beside-ended-process.md) |
| Edits stay `indeterminate` until the host is removed | Fixed in the same file, by `edit confirm-stopped` |
| A late edit is `accepted` after a restart | [Fixed](bugs/late-edit-accepted-after-restart.md) |
| An `indeterminate` `clear` applies before its target | [Fixed](bugs/indeterminate-edit-applied-early.md) |
| A scheduled `clear` cannot be brought forward | [Fixed](bugs/scheduled-clear-cannot-move.md) |
| A host that is partitioned with a publisher gets no edit or removal | Forced: media continues without directors |
| A `mask` on other video than H.264 is only metadata | [Fixed](bugs/mask-on-undecodable-video.md); forced for encrypted or unknown compressed formats |
| An unsubscribed host receives or delivers the track | Fixed: [delivery](bugs/unsubscribed-host-delivers.md), [repair](bugs/unsubscribed-host-requests-repair.md) |
| A private host keeps an uninvited publisher's picture | [Fixed](bugs/private-host-holds-picture.md) |
| One replica's clock moves the session clock | [Fixed](bugs/one-replica-moves-session-clock.md) |
| A host's clock jump lasts; `offset_us` is wrong after a step | Fixed: [jump](bugs/host-clock-jump.md), [step](bugs/offset-edit-late-after-clock-step.md) |
| Ingest gives late frames new timestamps | Fixed: [backlog](bugs/ingest-backlog-airs-after-clear.md), [lateness](bugs/late-input-passes-clear.md). Constant delay inside an encoder is forced |
| Frames over 400 ms old behind a queue | [Fixed](bugs/standing-queue-moves-clock-offset.md). A path's constant asymmetry, and what a stalled reader's socket holds, are forced: the host observes neither |
| A host stops applying versions after a replacement | [Fixed](bugs/older-process-wins.md) |
| Any `gain` silences the output | [Fixed](bugs/gain-silences-output.md) |
| The output ignores a track that joins after a reader's probe | [Fixed](bugs/recording-ignores-late-track.md) for named tracks |
| The output turns a still picture black | Fixed while the source shows signs of life; otherwise open, as on the page |
| A retry after its idempotency key has expired is saved again | [Forced](director-leads.md) by bounded memory |
| A restarted publisher whose clock is behind its predecessor's is skipped for that lead | [Fixed](bugs/restart-after-leading-timestamps.md) for default timestamps; forced for stated ones |
| A split input loses its last picture | Forced: nothing shows that it is complete |
| The page loses B-frames that start late | [Fixed](bugs/page-late-b-frames.md) |
| A buffering encoder's first audio frames lack lip sync | [Forced](connector-leads.md): the pictures of that time have been published |
| WHIP's lip sync was unverified with GStreamer | [Fixed](bugs/whip-synchronization.md) |
| With one peer, a slow downlink reads as a slow uplink | Open |
| The manual says that a host neither decodes nor encodes | Corrected |

## Access

| Recorded as | Outcome |
|---|---|
| Any local process can replace an encoder | [Fixed](bugs/ingest-without-token-replaces-encoder.md) |
| IPv6 bypasses a VPN; ICE checks reach the host's LAN | [Fixed](bugs/ipv6-bypasses-vpn.md) for the VPN. The checks [now wait](bugs/checks-reach-own-lan.md) until no other path has worked, because omitting them broke real LANs |
| Each unknown credential costs a heartbeat round | [Fixed](bugs/requests-without-limits.md) |
| The TLS key cannot be rotated; a modified host can alter what it relays; WHIP has no ICE restart; 40,000 hosts do not connect | Features, or out of scope |

## Freezes and availability

| Recorded as | Outcome |
|---|---|
| A publisher with a pending edit withholds its tracks | [Fixed](bugs/pending-edit-withholds-track.md) |
| A subscription that is saved while its host is down waits for the directors | [Fixed](bugs/subscription-saved-while-down.md), also for [a track that is added meanwhile](bugs/track-added-while-publisher-down.md) |
| The peer that proxies a control connection has lost its own | [Fixed](bugs/proxy-without-director.md) |
| Freezes at the directors' return | [Rarer](bugs/proxy-displaces-media.md), and still open |
| Other campaign seeds, and `unprotected` subscriptions on full uplinks | Open where a stored schedule still fails |
| The default uplink limit subtracts a broadcast twice | [Fixed](bugs/default-limit-sheds-load-that-fits.md). A broadcast below its declared rate, and Wi-Fi, are open |
| Video that fits is shed by declared bitrates; Wi-Fi pauses, jitter and loss | Partly [fixed](bugs/jitter-and-loss-lower-uplink-estimate.md); the rest is open |
| A link that drops large datagrams | [Fixed](bugs/black-hole-opens-no-tunnel.md) |
| A route alternates between two trees | Fixed in the planner |
| A relay node's downlink is not planned | Open: [a fix was undone](bugs/relay-downlink-not-planned.md) |
| A weak publisher's child forwards nothing, without directors | Within P3. Simulated with `drop_media` in the `weak-publishers` session, 12 seeds froze for at most 300 ms |
| Preemption sheds running video at a demand of 0.67 | Not reproduced. The campaign counts such shedding as a freeze, and none of 4,200 new schedules failed by it |
| A subscription that was queued in a director outage starts after 1 s | Not reproduced with 10 simulated hosts: on 12 seeds, the p99 was at most 707 ms. Not repeated on separate machines |
| A returning host stays `inactive` during a director outage | A trade-off, in P5: its capacity went to other subscriptions, and only a director can take that back. Holding it would shed those for a host that may never return |
| A restarted follower that stays behind never becomes ready | [Read](director-leads.md), not reproduced |
| Hosts never learn new replica addresses | [Fixed](bugs/host-keeps-old-replicas.md) |
| `pipe:` stays off after an error | [Fixed](bugs/pipe-refused-after-slow-join.md) |
| The real show and `gallery` shed most video | Forced: they need more than the uplinks have |
| A failed link stops a track that only a third host could carry | Forced: a host may read only what it subscribes to |
| A picture waits for the encoder's keyframe, also after one lost frame | Forced: unedited video passes unchanged |
| A restarted replica waits while another is dead | Forced: it cannot tell that its disk was rolled back |
| No edit, join or new protection without directors | Forced: each needs a majority's agreement |
| A slow downlink misses frames until it is measured | Forced while its queue drains |
| OBS gives up after 30 s; the compositor is loaded before its daemon | Outside the product: OBS's timeout, and no server for the page |
| The stage withholds video that it cannot decode | No bug: hiding fails closed |

## Checks

| Recorded as | Outcome |
|---|---|
| Two partition steps were left out | Fixed: the default run has every step |
| The P4 check excused hosts that `exposed_hosts` did not name | [Fixed](bugs/edit-check-excuses-unnamed-hosts.md) |
| Restore schedules had no edits | [Fixed](bugs/checker-excuses-restores.md) |
| Exceeded time limits passed as inconclusive | [Fixed](bugs/partition-check-passes-late-frames.md) |
| `paced_cross_traffic_meets_no_full_queue` ran one passing seed | The other seeds are an expected failure |

## Not examined yet

- A host with repeated stalls froze a subscription for 8.8 s on separate machines, and starved CPUs; [only simulated](transport-leads.md). The run on 1,000 machines was not repeated.
- CPU time is not planned.
- The media stage's delay was never measured against 400 ms.
- Three failures of which no record was kept.
- The checker allows 500 ms for P2, trusts the plan's `shed` and `inactive` and the hosts' classification of duplicates, and counts frames instead of pictures.
  The campaign has 6 to 8 hosts, no freeze limit in a quarter of its schedules, and no host that is added again after its removal. Some sweeps are `#[ignore]`d.
- OBS over WHIP, Windows, macOS, hardware codecs and consumer routers were never run.
