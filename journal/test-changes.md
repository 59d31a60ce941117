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
