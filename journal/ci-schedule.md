# The schedule of CI

## Problem

CI took 26 minutes on 32 cores. `cargo test` ran 26 executables in turn, and the files of `web/tests` ran one at a time, although they mostly wait:
the encoder tests took 394 s for 84 CPU-s. It stopped at the first failure, and tests with deadlines shared their cores with simulations.

## Options

| Option | Result |
|---|---|
| nextest, then `node --test --test-concurrency=8` | The Rust tests took 4 min 51 s on 12 shared cores. nextest limits how many tests run, but pins none, and the files of `web/tests` would need a stage of their own. With six files on 12 shared cores, the 70 ms deadline of `whip-obs` failed |
| Fixed groups under `taskset` | Each new test needs an edit, and the groups fit only one number of cores |
| **One scheduler for Rust tests, Node files and lints** | Chosen: `scripts/test_runner`, in Python, whose standard library has affinity, process groups and each child's CPU time |

The scheduler asks Cargo for the executables and each one for its tests. A test that no rule names counts as having deadlines, which is slower but safe.
Jobs with deadlines start only after all others have ended. I did not try to overlap the two: the cores are virtual, and may share a physical one.

## Measurements

One run of `scripts/test` on 24 cores that other builds were also using. It omitted the transport's estimator tests, about 150 CPU-s.

| Part | Jobs | CPU-s | Wall time | Longest job | Computed for 32 idle cores |
|---|---|---|---|---|---|
| Build, with five lints beside it | | 3,600 and about 2,500 | 156 s for the build alone on 32 cores | | 3.5 to 4.5 min |
| Virtual time | 984 | 2,370 | 241 s | `gallery`, 102 CPU-s on one thread | 2 min |
| Real deadlines | 365 | 940 | 273 s | The partition check, 109 s | 3.5 min |

That gives 9 to 10 minutes. The last part is bound by the cores that its jobs reserve: they use about a seventh of them. Smaller reservations would
approach 2 minutes, and I kept the margin for reliability. `scripts/test --quick` took 73 s for 1,080 tests, 10 s of it to rebuild two crates.

A case that fails a seed is [measured on ten times the seeds](failure-rates.md). For `repair_does_not_overload_stalling_uplinks` that is 600 of the CPU-s above.

## Unoptimized C in the lints

A check still runs the build scripts that compile C. At optimization level 0, the lints of the crates, benchmarks and fuzzers together took 1,956 to 2,085 CPU-s instead of
2,307 to 2,343, and 85 to 96 s instead of 104 to 113, in three alternating runs on 32 cores. The same level broke the link of the Windows standard library, which therefore keeps its own.

## Collisions

- Each job has its own `TMPDIR`. That also keeps a restore, which searches nearby directories, from finding another test's.
- Nodes get their ports from `reserve_port`, which locks them across processes. Other sockets bind port 0 and stay open, and the NAT and partition
  tests have network namespaces. `control_socket.rs` closed its socket before the replica bound the port, and now keeps it.
- What a job leaves in its process group is killed, so that it cannot use the next job's cores.

## What still depends on the machine

| Test | Dependence |
|---|---|
| The promise and partition checks | Inconclusive if stalls take a tenth of the run, so [they record again, last and alone](stalled-machines.md). At a load average of 140 on 32 cores, they were the only 2 of 304 jobs that failed |
| `whip-obs`: resent packets | A pause of 40 ms [loses a packet](bugs/whip-resend-test-fails-under-load.md) |
| Two tests that compare durations | They have their own core, a margin of 10 or 20 times, and 20 or 5 samples. I found no counter that would cover the same loops |

## The first run in a fresh clone

It took 22 min 53 s: 779 s for the build and lints, 314 s on virtual time and 265 s with real deadlines. The hypervisor stole 46 to 57% of the CPU time
in each sample of the first 14 minutes, and another build ran beside it, so this does not test the computed schedule. It does show that the build dominates on a slow machine.

## With the Windows build and the host's page

On an otherwise idle machine, a fresh clone took 13 min 41 s: 345 s for the build and lints, 227 s on virtual time and 242 s with real deadlines. The hypervisor stole 7%.
The known-issue scenarios alone bound the second part, at 597 CPU-s.

That run found a race in the lab. An emulated power loss logged its line through the background thread, and stopped the process at once, so all three replicas could lose the line that
the test requires. It is now written directly.

## The release

In a fresh clone on 32 idle cores, with the test tools installed and the crates downloaded, `.ci/run` passed 1,941 tests in 10 min 58 s: 200 s for the build, 153 s on virtual time, 195 s with real deadlines,
and 105 s for the promise and partition checks, which run alone. Installing the tools took 42 s. Machines of the same size have taken 25 minutes.
