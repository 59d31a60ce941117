# Subscriptions froze for up to 44 s in one run of the promise check

**Found by** repeating `web/tests/promises/promises.test.js` on `057fad5`, with the dev profile and beside other tests. **Open: the host's process probably ended, for an unknown reason.**

`checkFreezes` had 58 violations and `checkLossRecovery` had one: 32,822 frames were missed, 18,894 of them in the steps with datagram loss. The clients had no stall.
The twelve printed freezes are all of `host-03`. Its audio and video from three publishers stopped within 35 ms of each other. Two of those publishers'
tracks came and went, and the third's stayed frozen for 43.6 s. The run's record and logs were not kept.

## What the figures show

The first guess was an estimate that is far too low. The figures fit a host that neither sent nor received anything:

- The host's own subscriptions have only about 20,000 frames in 44 s. With its tracks at the other hosts, there are about twice as many.
- Tracks that "came and went" need not have returned. A fault of their publisher excuses their frames, which splits a freeze.
- With seed 1, `killAllDirectors` pauses the busiest relay, which was `host-03` in a later run, and `pauseLeader` then stalls the busiest one. `restartAllNodes` follows about 44 s later.
- A run in which `host-03` was killed during `pauseLeader` failed the same two checks, with freezes that began within 13 ms. **The check did not notice that a process had ended.**

A panic, a signal from outside and a running host without any link all remain possible.

## Attempts to repeat it

None had an exit, a panic or a freeze of over 2 s. All but the first row used the dev profile, which panics on an overflow.

| Attempt | Runs |
|---|---|
| The two steps in the simulator, with the check's tracks, delays and loss | 150 seeds |
| The same | 300 seeds |
| Fault campaign, searched for panics | 1,500 schedules |
| The whole check; the clients' stalls made 4 runs inconclusive | 15 |
| Only the two steps, five times a run | 16 |
| Twelve director outages a run, each with 1 to 4 paused hosts and 1% loss, and stalls of three hosts | 35 |

Reading the estimators, the link clock, the link keys and the driver's code after a pause found no state that lasts, and no panic.

## Change

The check now fails when a process that it started ends by itself, and prints the status and the end of its log. It also fails on a panic in any log.
With `host-03` killed, it reports `host-03 exited unexpectedly: status=SIGKILL`. If the freeze recurs without that message, the process was running; set `PROMISES_OUTPUT_DIRECTORY` to keep the record.

A host now [logs the signal](exit-without-log-line.md) on which it exits. A tester has since seen a paused host exit with status 0 when its shell ended, and this freeze also followed a pause.
That does not explain it: such a hangup goes to the whole process group, and here only one host stopped. The log of this run is gone, so the cause stays unknown.
If it recurs, the log ends in a signal's name, an error or a panic; without any of them, the process was killed or still running.
