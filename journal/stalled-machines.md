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
a third of the cores can be busy for 30 s within that limit. `.ci/run` stops waiting after 63 minutes, and the results then stand as they come.

## Waiting was not enough

The next run failed both checks as inconclusive again, with no other violation. Its log had no figure for stolen time. The checks took 378 and 281 CPU-s,
against about 128 and 77 here, so I suspect slow cores, which the runner does not wait for. The runner now ends its output with each failure's message and stolen time.

### Stalls of our own

On 3 cores of a quiet machine, the partition check recorded 51 stalls of 4,059 ms in total, 45 of them in `floodEdits`. Its 64 concurrent requests
saturated the thread that also reads the frames, for up to 336 ms at a time. A machine that is 3 times slower would fail on that alone.

| Change | Result, from one run each |
|---|---|
| The crew's requests have their own thread, a frame is recorded without spread syntax, and the young generation has 4 MB | 1 stall of 61 ms. I did not measure the three apart |
| Promise check: the same young generation, and the search for an undecodable gap ends at the first | Gaps of over 25 ms in the client's event loop during the show fell from 28, of up to 80 ms, to none |
| Each recording has its own process, and both checks run last with 8 cores each and no other job | Not measured |

Starting a process blocked a client for up to 36 ms, usually under 10, and remains.

### Recording until the evidence suffices

Both checks now record the same seed, workload and faults again while stalls excuse over a tenth of the show. Every check applies to every recording, and
the first violation ends the test, so this is no retry of a failure. A timeout still ends it as inconclusive.

| How recordings combine | Result |
|---|---|
| Add each step's unstalled shares | My first version. An independent review rejected it: two recordings could hide the same half of a step, and neither would judge a limit without an extension |
| Take each step's best recording | As strict as one recording, but a steady rate of stalls may never leave a long step alone |
| **The same, and a step that needs no excuse counts in full** | Chosen. A step that passes its time checks without its stalls has kept the promises. One recording with 63 s of stalls in about 105 s rose from 0.39 to 0.91 |

- A recording that is over a tenth stalled may miss a minimum count, if another reaches it.
- A mutation must cause a violation that the removal of the stalls alone does not. In one recording a stall left a single delivery in the 50 ms that a mutation removes,
  so the test failed. After a stall, another recording may now show the rejection.
- Stalls can leave too few frames to judge a loss of 1%. That share applies to all frames of each recording, and to the unexcused frames of all recordings together.
- The promise check also records stolen time, and has an idle process on each core. Without those, a host on a blocked core lost frames with no stall on record.
  Stolen intervals of 20 to 100 ms only extend the age limit of a frame.

### Two failures that the stalls exposed

- **A rolling restart lost a frame** 2.3 s after a stall: a child was repaired 405 ms after its parent's exit, against delays of at most 201 ms in 6 quiet recordings.
  I blamed the failure timeout, which pauses lengthen, and proposed to excuse such a loss. An independent review refused that as less strict, and showed that the handover
  had not moved the child. It was a fault of the product, [now fixed](repair.md), and the check is unchanged.
- **`cutWithEditBeforeOutage`** stopped the directors after a fixed 3 s, and assumed a verdict by then, which normally takes 2.4 s. After stalls the renewal came 13 ms before the outage,
  so the edit was pending, which P5 exempts. The step now waits for the verdict, with the same 3 s as a limit that only stalls extend.

### Injected stalls

Busy loops with `SCHED_FIFO` blocked the cores, and each check had 3 cores.

| Stalls | Promise check | Partition check |
|---|---|---|
| None, on 2, 4 and 8 cores | passed in 1 recording each | the same |
| About 60% of each core, in slices of 1 ms | passed in 1 | passed in 1, with 46 s of stalls |
| Each core by itself, 150 to 600 ms, 12 s apart | passed in 2 | passed in 1 |
| Each core by itself, 100 to 400 ms, 1.2 s apart | passed in 2 | passed in 1, with 34 s of stalls |
| All cores, 100 to 600 ms, 2 s apart, for 5 minutes | passed in 3 | **failed** in the second, before the wait for the verdict |
| All cores, 100 to 700 ms, 2.5 s apart | **failed** in the second: the rolling restart | passed in 1, with 45 s of stalls |

Each row with stalls is one run. With that wait, 36 rounds of the step and two others passed, 24 of them under such stalls. With the fixed handover, the last row passed in 4 and 1 recordings, the fourth after the stalls had ended.

A corrupt payload in a stalled recording, and a freeze of 2.5 s in the second recording, each failed the test. The same stalled recording twice was inconclusive.
Real stolen time did not occur, so only a replaced `/proc/stat` has tested its sampling.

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
