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

In `a_forward_clock_jump_does_not_exceed_the_limit`, a jump of 20 ms gave 25.3 of 25 Mbps before. Jumps of 5 ms to 5 s now stay
within the limit, and the campaign's gate is 1.0 again. The busiest second of a saturated uplink with a wake-up every 2 ms
carries 99.5% of 25 Mbps, and 99.2% of 2 Mbps. Two jumps within one second are not covered.
