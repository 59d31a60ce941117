# Keeping the uplink limit through a clock jump

Five of 2,000 campaign schedules exceeded the limit by up to 1.3% in the second of a forward clock jump. A host
cannot tell such a jump from a late wake-up, for which its pacer grants up to 30 ms of sending time, and the jump also
emptied the sliding window of 1 s.

| Option | Consequence |
|---|---|
| Allow 3% more in the campaign's gate | Done first. It documented a breach of P6 instead of fixing it |
| Do not count lateness as time in the window | With Windows' 15.6 ms timers most time is lateness, so the window would take most of the rate |
| Lower the rate by 3% | Costs every host for a rare event |
| Do not count the longest interval between two clock readings (chosen) | A saturated uplink loses at most that interval each second |

In `forward_clock_jumps_do_not_exceed_the_limit`, a jump of 20 ms gave 25.3 of 25 Mbps before. Jumps of 5 ms to 5 s now stay
within the limit, and the campaign's gate is 1.0 again. The busiest second of a saturated uplink with a wake-up every 2 ms
carries 99.5% of 25 Mbps, and 99.2% of 2 Mbps.

Campaign seed 410506 then reached 104.6% with two jumps of 90 ms, 270 ms apart. The window now also omits the latest three
intervals of 30 ms or more. Real stalls could pay for that, but `stalls` (simulator seeds 1 to 16) shows no clear cost:

| Median (worst) | Missed frames | Freeze, ms | Video p99, ms |
|---|---|---|---|
| The longest interval only | 29 (257) | 217 (767) | 193 (221) |
| Also three long intervals | 28 (219) | 300 (733) | 197 (220) |

Seed 454664 reached 100.3% with jumps of 28 and 157 ms, so the longest shorter interval is now omitted in addition.
No rule covers any number of jumps, because a host has no other clock with which to compare.

## TCP acknowledgements

Seed 918769 reached 100.1% on a host under `director_delay`. The simulator counted each acknowledgement when its message entered the delay,
2.4 s before the host could know of it, and now counts it on delivery. The search also found two real gaps: the margin of 0.3% held only four
acknowledgements at 0.8 Mbps, and a message of many segments was charged one. The margin now holds at least eight, which costs 0.3% of that uplink
and nothing above 1.6 Mbps. Sixteen in addition to the margin would cost it 1.1%.
