# Gating distributions instead of seeds

## Problem

The tests of 0.1.3 failed at a freeze of 2 s, while repair and estimation were tuned for tenths of that. No test ran the reference load.
The generators behind most rules were not committed, and stored seeds are weak tests, because any change reshuffles which seeds fail.

## Options

| Option | Result |
|---|---|
| Exact stored results | Every change to timing differs, so the file would be updated without being read |
| A limit on the mean or the worst seed | Missed frames are 0 in most seeds and heavy-tailed: the median of `weak-publishers` is 0, its mean 10 and its maximum 126. A limit is either met by luck or loose |
| A paired test alone | Its smallest p-value is 2^-n, so the 5 seeds that CI can afford could never be significant |
| An unpaired test alone | The topology of a seed dominates delay: video p50 of `global-paths` is 72 to 113 ms. An 8% shift of every seed disappears in such a spread |
| Both, as permutation tests on ranks | Chosen. 5 seeds against 30 stored ones can reach 6e-6, and ranks allow ties and an infinite percentile |

Each run is a `lab run --json` process, because that is all that older commits offer, and a release build aborts on a panic.

A run of 40 hosts took about 40 CPU-s on a loaded machine, and one of 12 hosts with the same demand ratio about 1. So all other populations are small,
and CI runs one seed of the reference load, which its own gates judge.

## What the mutations showed

The first populations **passed without backups**. Orphans search the route for another supplier, and with 12 equal hosts that is nearly as fast:
1 frame was missed in 12 seeds of `repair-without-directors`. Backups matter when one host has many dependents. Of three such scenarios, on 8 seeds:

| 16 hosts, of which one is fast | Seeds with a missed frame: with backups; without | Longest delivery gap, ms |
|---|---|---|
| Uplinks of 10.5 Mbps | 2; 7 | 227-401; 277-810 |
| 12 Mbps (chosen) | 0; 8 | 214-258; 343-505 |
| 11 Mbps, up to 70 ms one way | 6; 8 | 240-576; 556-893 |

That also added the delivery gap to the metrics, since it shows a slower repair in runs that miss nothing.

The first `returning-relay` **passed without the subscribers' fences**: its partition ended before the verdict, so the blank was refused as too late.
Both fence scenarios now require an `indeterminate` verdict. Without that fence, 105 to 149 deliveries of a run lack the blank.

A mutation is a text replacement in a copy of the source. A patch file would break on any change to its context, and a switch would ship in the product.

## Exclusions of the checker

| Exclusion | Decision |
|---|---|
| A slow or cut director connection delays changes without limit | Deleted while any neighbor has a director |
| A failed link between publisher and subscriber excuses the subscription | Only while no third host reaches both. The first version also counted hosts outside the route during a director outage; 5 of 800 schedules showed that only a director can add one |
| All shed video is excused | The built-in scenarios state how much must remain, and every run must expect 5% of its video |
| A restart during a director outage needed `exclude_fault_period` for all hosts | Only the new process waits, and a paused host does not |
| A staged or just saved subscription waits for a director | Kept: no host can plan a route |
| A failed host's own tracks and subscriptions | Kept |

## The full gate on 0.2.1

At `be19d43`, none of 560 runs fails. Of 190 metrics, one is better (`replaced-publisher` misses 39 frames instead of 45) and one is worse, so the
command exits with status 1: `wire_bytes_per_payload_byte` of `returning-relay`. On seeds 1 to 10, its mean is 2.11 with 0.2.0 and 2.22 since `708d98d`.
On seed 2, the same frames are delivered, and about 115 kB more are sent in the 2 s in which the partition ends. The cause is the fix for
[an orphan that kept a backup without supply](bugs/orphan-keeps-unsubscribed-backup.md), `b721b55`: a starved backup now declines the hosts that it protects.
When the partition ends, such a host no longer releases its backup at once, and gets a second copy of the stream for up to a second. The traces of
seeds 2 and 3 have 92 to 106 such duplicates, and none with 0.2.0. With only that condition undone, the mean on seeds 1 to 10 is 2.13.

The cost is kept, because no frame is missed and the fix ended freezes of over 2 s. The stored result of this population was updated for it.

## The rules in 0.3.0

Each metric of each population gets two permutation tests on ranks: one pairs equal seeds, and one uses all seeds of the baseline.
The Bonferroni correction covers all tests, so a change that only reshuffles the seeds fails with a probability of at most 1%.

With 5 seeds, the subset finds a regression only if it exceeds nearly all stored seeds. With 30, a rare event must appear in
about half of the runs. To compare rarer ones, use hundreds of seeds.
