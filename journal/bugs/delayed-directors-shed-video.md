# Video is shed while changes reach hosts late (open)

**Found by** running the scenarios of the known issues before the release (by a model). In `version-skew`, 40 hosts have a demand ratio of 0.67,
and two changes a second reach each of them up to 5 s late. It is a regression, and its cause was not traced.

| Simulator, seeds 1, 2, 3 and 8101 | 0.2.2 | 7d9d6dfd |
|---|---|---|
| Missed frames | 0, 0, 0, 0 | 1,172, 1,467, 0, 0 |
| Wire bytes for each payload byte | 1.19, 1.16, 1.13, 1.19 | 1.52, 1.47, 1.36, 1.51 |

Seeds 1 and 2 shed 10 and 17 subscriptions, and have freezes of up to 6.8 and 4.8 s. In seed 1, every uplink estimate stays at 25 Mbps, and the last host joins
0.9 s before the measurement in both releases. 0.2.2 then has nothing staged within 150 ms, while 28 subscriptions are staged now. The longest freezes
are of that host's track, from the start. So the planner's transitions are the first suspect.

The known issues had listed only the bytes, because their test runs
seed 8101, and an expected failure hides a second one.
