# A campaign that tests repair

## Problem

In 70% of the schedules of 0.1.3, no frame was expected during the faults. In the others, a director fault always began before the
host's failure and ended with it. Only 0.4% had a checked failure of over 2 s while every replica was unavailable, so a new plan hid
almost every failed repair. No schedule had a partition, a failed control link, a second process of a host, a restore or a long edit list.

## Choices

| Question | Options | Choice |
|---|---|---|
| A second process of one host | Reuse the host's simulated machine; add a machine | A new machine with its own address. Faults are bound to machines, so a partition keeps the old process and not the new one |
| A blocked control link | Close the connection; hold its data | Hold it, as TCP does. A close would tell both ends at once |
| A restart during a director outage | Draw the restart after the outage; let the checker wait for the first possible join | The checker. The first option was built, and made the two draws dependent again |
| Failed seeds | Keep the old generator for them; store all 182; store one for each cause | 37 of them, by cause, in a directory with limits on count and duration. A seed's schedule changes with any draw |
| Thousands of edits | 500 a second for 8 s; 50 a second for 40 s before the faults | The second. The first exceeds the API's rate limit, and failed for lack of uplink alone |

A stored schedule still depends on the plan if it names its victims by role. One began to cut the only link of a rendition with one
subscriber, and now names its hosts.

## Coverage

| Share of schedules | 0.1.3 | Now |
|---|---|---|
| Freezes are checked during the faults | 31% | 74% |
| And a failure lasts over 2 s | 8% | 48% |
| And every replica is unavailable | 0.4% | 16% |
| Failures in 100 seeds if no host supplies a repair | 2, on an earlier commit | 26 |

## Bugs found

| Cause | Fix |
|---|---|
| After an outage, hundreds of edit decisions left at once and exceeded P6's burst | Messages to the director are paced and batched |
| A removed host resumed at a lagging replica. Its missing membership read as a rollback, and the whole session joined again | No epoch starts for a host that the manifest lacks |
| A subscriber that returned from a partition refused an edit for frames of the replaced process, although the replacement had applied it | See below |
| A returning host's subscriptions took reserves that the validator protects. Every later plan was rejected, and an unsubscribed host kept receiving | In the planner |

The first fix for that refusal ignored it. In the next 10,000 schedules, 48 edits then became `indeterminate` although connected subscribers
had delivered their frames without them. Such a refusal is now deferred until every host has answered without an acceptance, which left 4 of
the 48. It is taken at once if the target precedes the join of the edit's incarnation, or if no earlier incarnation could still run, which left none.

The simulator counted one TCP acknowledgement for each held message at the end of a cut. Messages that arrive together now share them.

## Limits of the gate

The 500 ms gate applies to host failures at a demand up to 0.67. In a run of 1,200 schedules that applied it to every single failure,
10 of its 11 misses were in overload, mostly of subscriptions that the plan had listed as inactive. A publisher's link has no backup.

## Results

| Seeds | Commit | Failed | Causes |
|---|---|---|---|
| 1 to 10,000 | Just after `65e6ce4` | 67 | Not counted by cause. 45 still failed on `61fa260` |
| 10,001 to 20,000 | `61fa260` | 92 | 48 from the ignored refusal; 18 misses of the 500 ms gate; 21 freezes over 2 s, 8 of them after a replacement in a partition; 3 in which a replacement stopped applying versions; 1 uplink utilization above 1; 1 timestamp of a third process that the checker did not match |
| 2,000,001 to 2,010,000 | `2b5d9f4` | 18 | The 500 ms gate: 2000189, 2000763, 2002758, 2004211, 2005207, 2005683, 2006007, 2006313, 2006868, 2007503, 2008168. Over 2 s: 2001356, 2001918, 2004942, 2009750. A plan that never settles: 2005467. P1: 2008293. P4: 2005839 |

Two causes of freezes are known and not fixed. A subscription that is added while one of its hosts is down gets no dormant node, so it
waits for the directors after that host returns. And a proxied connection whose peer loses its own director link is replaced only after 2 s of silence.

Most misses of the 500 ms gate that were examined came at the directors' return. In the traced one, a burst of new routes filled a publisher's queue, and leases for lag kept it full.
In the traced case of a stopped replacement, processes that were all younger than the rejoin period fenced each other, and the newest exited.
