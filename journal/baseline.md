# Baseline

The tag `baseline` is commit `82fca8ca6d17b4de271fb1dcda20774fd32d4d16`. All five scenarios meet their gates on it with 3 director
and 40 host processes. Later speed work is measured against it.

## Method

`trackmesh lab run SCENARIO --json`, release build, seed 1, one run each, none discarded. The machine was a 32-core AMD EPYC
virtual machine with a load average of 118 to 138 from other work, and the runs had `nice -n -10`. CPU time depends on that
load, so compare it only in alternating runs. `version-skew` runs with traces, which cost CPU time. The process engine applies
no clock offset, drift or step, in `late-edits` too.

## What failed before

| Failure | Cause and change |
|---|---|
| All five, with up to 61% of frames missed | The emulator fell behind; see [network-emulator.md](network-emulator.md). |
| `stampede`: the victim relayed only 8 tracks | Equal hosts share the load. The scenario now has one 200 Mbps host that subscribes to every other host. |
| `version-skew`: freezes of 14 s | Routes never retired; see [planner-transitions.md](planner-transitions.md). |
| `version-skew`: media arrived over 12 s after an unsubscription | The harness added the director delay as a step before time 0. A host with 5 s of delay then reconnected, and received its next route late. The delay now applies from the host's start; the slow reconnection itself is unchanged. |

## Figures

| Metric | `steady` | `relay-failure` | `stampede` | `version-skew` | `late-edits` |
|---|---:|---:|---:|---:|---:|
| `session_count` | 1 | 1 | 1 | 1 | 1 |
| `host_count` | 40 | 40 | 40 | 40 | 40 |
| `media_host_count` | 40 | 40 | 40 | 40 | 40 |
| `duration_s` | 30 | 30 | 30 | 30 | 30 |
| `clock_error_ms` | 0 | 0 | 0 | 0 | 0 |
| `demand_ratio` | 0.6712 | 0.6712 | 0.6159 | 0.6712 | 0.6712 |
| `expected_frames` | 941,183 | 908,208 | 891,374 | 419,408 | 941,188 |
| `missed_frames` | 0 | 0 | 0 | 0 | 0 |
| `late_frames` | 0 | 0 | 0 | 0 | 0 |
| `on_time_share.audio` | 1 | 1 | 1 | 1 | 1 |
| `on_time_share.video` | 1 | 1 | 1 | 1 | 1 |
| `on_time_share.keyframe` | 1 | 1 | 1 | 1 | 1 |
| `min_on_time_share` | 1 | 1 | 1 | 1 | 1 |
| `total_on_time_share` | 1 | 1 | 1 | 1 | 1 |
| `delay_p50_ms.audio` | 33.34 | 34.54 | 32.12 | 35.6 | 32.77 |
| `delay_p50_ms.video` | 53.72 | 53.75 | 51.14 | 54.24 | 52.78 |
| `delay_p50_ms.keyframe` | 110.8 | 109.4 | 103.7 | 112.2 | 108.8 |
| `delay_p99_ms.audio` | 63.66 | 62.27 | 65.18 | 64.09 | 64.39 |
| `delay_p99_ms.video` | 141.5 | 142.4 | 132.9 | 151.5 | 133.7 |
| `delay_p99_ms.keyframe` | 189.5 | 188.2 | 175.7 | 201.8 | 174.7 |
| `delay_max_ms.audio` | 289.8 | 240.1 | 261.8 | 216 | 248.1 |
| `delay_max_ms.video` | 287.8 | 264.2 | 305.4 | 276.2 | 262.5 |
| `delay_max_ms.keyframe` | 266.4 | 264.2 | 305.4 | 245.6 | 262.5 |
| `max_freeze_ms` | 0 | 0 | 0 | 0 | 0 |
| `max_decodable_freeze_ms` | 0 | 0 | 0 | 0 | 0 |
| `max_delivery_gap_ms` | 268.5 | 223.5 | 254.4 | 234.5 | 224 |
| `max_unaffected_freeze_ms` | 0 | 0 | 0 | 0 | 0 |
| `missed_frames_before_second_host_fault` | 0 | 0 | 0 | 0 | 0 |
| `victim_relayed_tracks` |  | 4 | 28 | 7 |  |
| `victim_dependent_subscriptions` |  | 15 | 103 | 14 |  |
| `protection_restore_ms` |  | 609.1 | 217 | 413 |  |
| `subscribe_latency_p50_ms` | 102.3 | 107.3 | 105.9 | 2800 | 106.9 |
| `subscribe_latency_p99_ms` | 173.8 | 186 | 212.8 | 5516 | 194.3 |
| `commit_latency_p50_ms` | 5.979 | 6.111 | 6.355 | 7.27 | 6.686 |
| `commit_latency_p99_ms` | 8.803 | 14.58 | 15.71 | 18.28 | 14.4 |
| `election_count` | 0 | 0 | 0 | 0 | 0 |
| `changes_per_second` | 0.3333 | 0.3333 | 0.3333 | 2 | 0.3333 |
| `rejected_changes` | 0 | 0 | 0 | 0 | 0 |
| `shed_subscriptions` | 0 | 0 | 1 | 6 | 0 |
| `shed_audio_subscriptions` | 0 | 0 | 1 | 4 | 0 |
| `downgraded_subscriptions` | 0 | 0 | 0 | 0 | 0 |
| `shed_report_latency_ms` | 0 | 0 | 12.99 | 771.4 | 0 |
| `accepted_edits` | 29 | 29 | 29 | 0 | 14 |
| `refused_edits` | 0 | 0 | 0 | 15 | 8 |
| `unsettled_edits` | 0 | 0 | 0 | 0 | 0 |
| `wrong_edit_frames` | 0 | 0 | 0 | 0 | 0 |
| `max_refused_edit_lead_ms` |  |  |  | 652 | -221 |
| `edit_accepted_share_at_100ms_lead` | 1 | 1 | 1 | 0 | 1 |
| `wire_bytes_per_payload_byte` | 1.086 | 1.087 | 1.087 | 1.177 | 1.086 |
| `max_uplink_utilization` | 0.9049 | 0.9498 | 0.8977 | 0.9897 | 0.8981 |
| `on_time_payload_uplink_share` | 0.6134 | 0.5977 | 0.5085 | 0.2795 | 0.6148 |
| `repair_duplicates` | 0 | 0 | 0 | 2,939 | 0 |
| `non_repair_duplicates` | 0 | 0 | 0 | 0 | 0 |
| `cpu_seconds_per_gigabit` | 9.397 | 9.6 | 9.668 | 10.87 | 10.54 |
| `host_rss_max_mib` | 20.75 | 21.14 | 23.14 | 22.32 | 20.48 |
| `director_cpu_max_cores` | 0.04233 | 0.04933 | 0.05168 | 0.1383 | 0.056 |
| `director_rss_max_mib` | 31.07 | 29.83 | 30.59 | 40.45 | 30.79 |
| `harness.emulator.forwarded_datagrams` | 3,380,496 | 3,320,921 | 3,333,131 | 4,280,210 | 3,384,077 |
| `harness.emulator.lateness_p50_ms` | 0.399 | 0.401 | 0.403 | 0.409 | 0.411 |
| `harness.emulator.lateness_p99_ms` | 1.895 | 2.079 | 1.647 | 2.911 | 2.463 |
| `harness.emulator.lateness_max_ms` | 17.15 | 46.59 | 12.03 | 17.54 | 12.8 |
| `harness.emulator.queue_drops` | 0 | 0 | 0 | 0 | 0 |
| `harness.emulator.socket_drops` | 0 | 0 | 0 | 0 | 0 |
| `harness.emulator.host_socket_drops` | 0 | 8,473 | 10,472 | 9,255 | 0 |
| `harness.capture_lateness_max_ms` | 18.21 | 32.06 | 9.856 | 29.72 | 12.96 |

## Comparison before the last fixes

Seeds 201, 202 and 203 on an idle 32-core machine. Commit `c565b65` and the tag `baseline` ran in turn, one scenario at a time, with 40 hosts for 30 s. Each commit used its own
lab. Every run kept all promises, met its gates and missed none of its 880,000 to 942,000 frames.

| | `relay-failure` | At `baseline` | `steady` | At `baseline` |
|---|---|---|---|---|
| Longest delivery gap, ms | **202**; **280**; **238** | **202**; **215**; **204** | 234; 215; 260 | 188; 310; 225 |
| Audio delay p99, ms | 56; 58; 60 | 55; 57; 59 | 55; 58; 60 | 55; 57; 59 |
| Video delay p99, ms | 117; 129; 133 | 126; 127; 131 | 118; 128; 136 | 124; 131; 131 |
| Keyframe delay p50, ms | 82; 90; 90 | 101; 102; 105 | 83; 89; 89 | 101; 106; 105 |
| Keyframe delay p99, ms | 166; 183; 182 | 174; 181; 192 | 163; 184; 183 | 172; 185; 189 |
| Subscribe latency p50, ms | 92; 92; 96 | 93; 91; 94 | 96; 94; 95 | 93; 92; 93 |
| Subscribe latency p99, ms | 197; 169; 200 | 214; 167; 185 | 200; 193; 183 | 208; 171; 179 |
| Shed subscriptions | 0; 0; 0 | 0; 0; 2 | 0; 0; 0 | 0; 1; 0 |
| Wire bytes per payload byte | 1.087; 1.087; 1.088 | 1.087; 1.088; 1.087 | 1.087; 1.087; 1.087 | 1.086; 1.086; 1.086 |
| CPU s per gigabit | 5.4; 5.5; 5.5 | 8.4; 8.4; 8.4 | 5.7; 5.6; 5.2 | 8.4; 8.2; 8.5 |
| Largest host RSS, MiB | 17.7; 17.5; 17.4 | 16.4; 16.2; 16.0 | 17.4; 17.7; 18.0 | 16.0; 16.0; 15.7 |

- CPU time is a third lower than at `baseline`, and the median keyframe delay about 15% lower. RSS is about 10% higher.
  The p99 delays differ less between the commits than between seeds.
- Both commits miss the goal of 200 ms for the delivery gap in `relay-failure`, and `c565b65` is worse with two seeds.
  `steady`, which has no fault, has gaps of the same length.

## Runs on a starved machine

The first 33 process runs of 722a528 overlapped by mistake with fleets of up to 60,000 hosts at a higher priority, at a load average
of about 60. Of these runs, 24 failed, with freezes of up to 30 s, frames that the lab's client read after their deadline, and hosts behind the
latest manifest version. The whole set was run once more on the idle machine, with the same seeds, and all 33 passed. The fleet runs
and the cost plot were repeated for the same reason.
