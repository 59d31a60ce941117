# What the checker treats as a violation

## Problem

The promises are exact, but a recording is not: the harness timestamps frames and datagrams after
its own scheduling delay. Checks that are too strict fail on a loaded machine, and checks that are
too loose pass a broken product. These choices were reasoned and then fixed by boundary tests in
`crates/checker/tests`; the rejected options were not built.

| Question | Rejected | Chosen |
|---|---|---|
| Which frames are expected? | Those that the publishing host acknowledged: a host that refuses frames would shrink its own denominator | Every scheduled capture, and a gap in the schedule rejects the recording |
| How is order checked? | By `(incarnation, sequence)` alone: the product assigns those, so it could renumber a duplicate | Also by the harness's frame number in the payload |
| When is a frame "replayed late" (P2)? | At 400 ms: a frame handed over at 399 ms is recorded later | It is missed at 400 ms, and breaks P2 after a tolerance that the scenario sets |
| When is an uplink exceeded (P6)? | A rate per interval: short intervals see the emulator's own stalls, and any percentage of slack hides a permanent excess | A leaky bucket of 100 ms. It rejects 1% of excess after 10 s and tolerates a stall |
| What may a change without a reply do (P1)? | A general linearizability search | Replies carry versions, which give the total order directly. Each unanswered change explains at most one missing version |
| When is protection restored? | At the first plan without unprotected subscriptions: that is true at once, before the director has noticed the failure | The plan must also have dropped the victim |

Gates are data that name a report field, and a field that is `null` misses its gate. An engine that
omits `wire_sent` records therefore cannot pass an uplink gate by omission.
