# Edit offsets and wrong clocks

The console and `--in` send an offset. A replica added it to its own clock, but the target is compared with timestamps
from the publisher's clock, which follows at 5%. The checker compared only timestamps, so it could not see the difference.

`max_edit_offset_error_ms` compares the target with capture times on the harness clock. In the new scenario
`clock-steps`, edits that should apply in 500 ms were up to 2.8 s off.

| `clock-steps` | Before | After |
|---|---|---|
| Simulator, 8 hosts | 2,768 ms (seed 1) | 43, 46, 51 ms (seeds 1-3) |
| Processes | 2,601 ms (6 hosts) | 36 ms (40 hosts) |

## Changes

They were measured only together; the simulator figures predate the last one. Each has its own fault in the scenario.

| Cause | Change |
|---|---|
| A replica stepped with its system clock, and hosts needed 20 times the step to follow | A replica slews at 1%, and steps only from 5 s |
| Replicas agreed only after a write. A restarted one began at the last write if its system clock was behind | They broadcast their clocks twice a second |
| The publisher's clock is off, as after a suspend or a step | It reports the lead that its clock exchanges prove. The replica adds it, at the cost of one call to the leader |
| A monotonic clock that jumped by an hour left the host ahead for 20 hours. A restart did not help, because subscribers skip timestamps that decrease | After a gap of over 5 s, nothing reads the clock until a director answers, or for 1 s. It can then still be set back |

## Rejected by reasoning

- **The publisher shifts the target.** Subscribers settle a command by its committed target, so one could report
  `too_late` for an edit that the publisher then accepts.
- **The leader estimates the host's clock from timestamps in reports.** A queue on the host's uplink would look like a
  clock that is behind, and make edits early.
- **Hosts step or slew faster.** Clients stamp frames from a polled clock, and frames over 400 ms old are refused.
  Ingest refuses an encoder that runs over 5% faster than the session clock.
- **Hosts step back.** An edit in force would stop applying until the clock reached its target again.

## Remaining limits

A replica that starts with a system clock far ahead moves the session clock for good. A host's step is unknown until its
next exchange. A jump of under 5 s, or during a director outage, is still slewed away.

## The rules in 0.3.0

The replicas follow the latest time that a majority of their system clocks has reached, by 10 ms a second, or at once from 5 s and when the whole group starts.
A host slews toward them by 50 ms a second, steps forward if it is over 5 s behind, and never steps back. After a pause or a jump of its monotonic clock of over 500 ms,
it publishes nothing until a director or a peer has told it the time, for at most 1 s. An edit's `offset_us` holds in real time within half
the publisher's round trip to the directors.

Since then, a host [steps forward from a lag of 100 ms](bugs/pause-at-join-makes-scheduled-blank-late.md).
