# Failure rates instead of single seeds

## Problem

The tests of the estimators and the campaign passed only on their own seeds. With shifted seeds, 6 or 7 of the transport's 126 tests failed on
unchanged code. Any change reshuffles a seeded run, so each change failed some test without a regression, and invited a constant for that seed.

The rates that 0.2.2's estimators really have, at the thresholds that were tested on one seed:

| Case | Failed runs |
|---|---|
| Token bucket of 240 ms with a 3 ms queue settles at its rate | 27 of 60 |
| Shallow queue with one peer | 14 of 40 |
| Downlink of 15 Mbps under 16.8 Mbps is measured within 1.2 s | 43 of 100 |
| Paced cross traffic meets no standing queue | 25 of 150 |
| Capacity drop to a third, with 1, 3 and 15 peers | 6, 2 and 1 of 60 |
| Generated and former campaign schedules | 0 of 1,200 and 0 of 1,540 |
| Stored campaign schedules | 8 of 2,240 |

## Options

| Option | Cost | Result |
|---|---|---|
| Loosen the thresholds until every seed passes | None | Not tried. The token bucket's limits would say nothing |
| Ten times the seeds in each run | 6,700 runs of 0.6 to 0.9 CPU-s for the campaign alone | Over 40 minutes on 2 cores. The estimate of 900 CPU-s was for a release build |
| Compare only the total of a test | Two seeds a case | One schedule of 112 that always fails, as when its bug returns, is not significant |
| **Compare the total, and measure each case that failed on ten times the seeds** | The same, until a case fails | Chosen |

The second measurement is no retry: it uses other seeds, and all its failures count. `crates/test-support` tests the method on synthetic rates:
no false alarm in 200 reshuffles; at least 190 of 200 detections of 0 to 3% in 150 cases and of 10 to 50% in one; 200 of 200 for one case that always fails.
It does not find a rise from 0 to 10% in a single case. One seed found that once in ten changes, and could not tell it from chance.

A threshold returns an error, and a promise panics. So a panic of the product fails on any seed, which catching panics would have lost.

## What failed

- **Varying only the network's seed, for all schedules.** It keeps the trees in which a schedule's bug appeared, which the named schedules need.
  But the first change of the planner moved `slow-uplink-732034` from 0 to 11 failures in 20. Over 15 draws of the subscriptions of ten such
  schedules, 0.2.2 failed 13 of 150 runs and the new planner 12. The 28 schedules had been fixed one seed at a time, and the freeze of 2.05 to 2.75 s remains in
  41 of 1,120 runs. They now vary their subscriptions, and `cut-beside-slow-uplinks-732037.toml` shows the open bug.
- **The downlink tests on whole endpoints, with the old setup.** Behind a sole link, 120 of 120 runs measured nothing: a real sender with one peer takes
  the queue for its own. The sender now has other peers, as the old test's session size implied.
- **"Declined" as no media at all.** A supplier that declines still sends 1 to 6 frames first.

## Checks

The transport's 129 tests pass with `TRACKMESH_FIRST_SEED` at 1,000, 2,000 and 3,000. The population subset fails with each of the four mutations, switched on in a development build.
That of the directors' fences no longer matched the source of 0.2.2, and was rewritten.

Of the simulator's tests, only the rates of the two with stalling uplinks and of the broadcast were measured. The others count as never failing, which is the strictest rate.
The campaign's six newest schedules are also unmeasured.

## The rules in 0.3.0

Missed thresholds are compared with the stored rates by Fisher's exact test, in total and for each case.
