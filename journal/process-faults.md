# Clock and disk faults on real processes

The process engine skipped clock offset, drift and steps and a full disk, and its power loss left unsynced writes in
the page cache. The simulator does not run redb, so no run with hosts and a crew exercised it under these faults.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Problem |
|---|---|
| Time namespaces | A fixed offset of the monotonic clock only: no drift, step or system clock |
| libfaketime | A second install, and it also changes the timers of tokio and openraft |
| `RLIMIT_FSIZE`, or a small tmpfs | Neither drops unsynced writes. redb reuses pages, so a full tmpfs may never fail a write |
| A switch on `host` and `director` | A production node could be started with it |
| **`lab run-node`**, which runs the same commands with an injected clock and storage backend | Two small traits in the product. The engine does not test redb's own file backend |

Conditions travel on standard input, which needs no polling and also reaches a stopped process. The page cache model
is shared with the consensus simulation; only the device below it differs.

redb syncs right after it writes, so a power loss at a random time would almost never find an unsynced write. The fault
therefore waits for the next sync, which the lab provokes, and stores none, half or all of its sectors.

## Evidence that the faults take effect

| Fault | Observation |
|---|---|
| Power loss | Of 12 interrupted transactions of 24,896 bytes, 6 were dropped, 3 torn and 3 stored; every replica recovered. With `Durability::None` on log commits, the test fails because the session is gone |
| Full disk | The replica exits with status 1 and `no storage space`, as does each restart until the fault ends |
| Clock steps | They showed the [wrong edit offsets](edit-offsets.md) in both engines |

With 40 hosts, `disk-faults` (seed 204), `late-edits` and `director-outage` (seeds 202 and 203) missed no frame. The disk
faults revealed no product bug. Control hosts, and the hosts of scenarios without a clock fault, have exact clocks, and
the report says so. At first all generated hosts ran under `lab run-node`, but the reference runs should measure the
production command.

Simulator seed 2 of `disk-faults` first failed P5: a subscription was saved 8 ms before all replicas stopped, and started
after their return. That is a documented limit, which the checker applies only with `criteria.recovery`. The scenario
now sets it, which also adds the recovery rule, and runs 2 s longer for that rule.

## A failed run of `director-outage`

Two runs beside a compiler froze at 20.01 and 20.06 s, and one failed; its violation was not kept. The replicas restart
at 20 s. Four reruns passed, so the cause is not proven. Gaps between the recorded deliveries of all 40 hosts showed two
stalls of the harness itself:

| Stall | Before | Change | After |
|---|---|---|---|
| A restart forks the harness, because of `pre_exec` | Up to 25 ms, and 59 ms beside 8 busy loops | `lab exec` sets the death signal in the child | None among the 6 longest gaps, in 2 runs |
| The recording's vector is copied under its lock, at 2^18 records | 26 to 120 ms | Chunks of 4,096 records | Longest gap 17 ms, without busy loops |

With 20 busy loops on 12 cores, the harness stalled for 291 ms and the run broke P2 with frames "replayed" after about
520 ms: the harness's reader was late. The report now warns about any stall over 100 ms.

## Memory

The heap grew from 2.10 to 2.23 MB over 8 simulated hours, because the workload never repeated a refused `clear`. The
product already refuses the 513th uncleared edit of a track. With a repeat after 1 s, the hourly medians from hour 2 to
hour 8 are 2.05, 2.05, 2.09, 2.07, 2.09, 2.06 and 2.06 MB.
