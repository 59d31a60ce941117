# Tests with real deadlines on a machine that stalls

## Problem

CI failed on a virtual machine whose hypervisor withheld about half of the CPU time. The same code had passed on the same machine an hour earlier.
4 of 395 jobs with real deadlines failed:

| Job | Failure |
|---|---|
| The promise check | 151 stalls of its clients in 105 s, of 100 to 285 ms each. They excluded 93% of the frames, so it was inconclusive. 15 frames were also read 505 to 597 ms after capture, with no stall on record |
| The partition check | 983 stalls, of up to 742 ms. Every answer was right and no limit was exceeded, but it was inconclusive |
| `whip-obs` | A resent packet missed its deadline of 70 ms |
| `compositor/edits` | A picture 9 frames before a mask was masked |

## Is it our own load?

A thread that slept for 5 ms at a time, beside busy cores, for 4 s each, while the hypervisor stole 5 to 22% of the busy time:

| Busy cores | p99 of its lateness | Maximum |
|---|---|---|
| 0 | 3.6 ms | 10 ms |
| 4 | 3.7 ms | 19 ms |
| 12 | 4.7 ms | 28 ms |
| 28 | 6.5 ms | 99 ms |

So our load matters, but the tests with deadlines keep only 5 to 12 cores busy. Fewer jobs at once would not have removed stalls of 285 ms.

## Options

| Option | Result |
|---|---|
| Run a failed or inconclusive job again | Rejected: it would hide a wrong answer that only a stall provokes |
| Count an inconclusive run as skipped | Rejected: CI would pass without any check of time on real processes |
| Slow all clocks of a test with libfaketime | Not tried. A stall would look shorter, but timed waits on a futex bypass the library, and Chromium has many |
| Judge the machine by its share of stolen time | An idle machine shows 17 to 24%, since each wake-up counts, and has no long stall |
| **Start no such job while the machine stalls** | Chosen. No assertion changes, and no job runs twice |

The kernel counts the stolen time of each core. The runner samples it every 50 ms, and a step of 100 ms is a stall. The promise check
tolerates about 4 stalls on its two threads, which is 2 in 10 s on 12 busy cores. With more, the runner lets the running jobs end, and then waits until
a third of the cores can be busy for 30 s within that limit. `.ci/run` stops waiting after 70 minutes, and the results then stand as they come.
Stalls that begin during one of the two long checks still fail it.

## Two tests that were wrong

- **`whip-obs`** required a repair within 70 ms of wall time, on any machine. It now drops packets until 3 of each kind were repaired. Waiting for 3 drops outside of any stall instead timed out in 4 of 4 runs at 40% of stolen time.
  Only a frame near an interval in which a core of the job was stolen for 30 ms may be lost; my first version allowed one loss for each stalled drop, and failed 1 of 6 runs under load with 3 lost frames. The product cannot cause stolen time, so a late NACK is not excused, and without stolen time the assertions are the old ones.
  The test also sent 19 Mbps through a proxy on its one JavaScript thread. On slow cores it then lost keyframes for 30 s on end, probably because each resent packet queued behind
  the next frames. Its keyframe still has 140 packets, but its delta frames now have a fifth of the bytes. It passed 20 of 20 runs at a load average of 116, with priority over that load.
- **`compositor/edits`** allowed a later mask on a held picture, as the manual does, but recognized one only by a second drawing after 100 ms. A last frame that arrives late
  is held from its first drawing. The test now also allows the last picture before a loss of at least 6 frames. The log had no list of pictures,
  so this cause is read from the code; the message now has one.
  A later failure under load showed a second form: frame 478 was drawn again with the mask 42 ms after its first drawing, and frames 479 and 480 were never shown. A second drawing is now also allowed
  if the next frame is missing. Only the author has checked that change.
