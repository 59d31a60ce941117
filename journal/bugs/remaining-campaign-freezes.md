# The freezes that the fault campaign still finds

**Found by:** The fault campaign. On seeds 41000000 to 41009999, release 0.2.0 fails 18 schedules. With the first fixes of
`orphan-keeps-unsubscribed-backup.md` and `no-link-despite-supplier.md`, 6 fail, each with a freeze of at most 800 ms.
Seeds 43000000 to 43009999, on a later build, gave 13 failures, three of which were then fixed. After the fixes in `proxy-displaces-media.md`,
`track-added-while-publisher-down.md` and `staged-route-on-slow-director-link.md`, 3 of the seeds 52000000 to 52002999 fail: two by a long edit list, and one
by full suppliers. These causes remain:

| Scenario | Cause |
|---|---|
| `only-supplier-is-full-*` | The link to the publisher fails, and the route's only other member has no room for a copy. No director runs, or a scene change has just removed the subscriber's ancestors, and the director fails before its chain of moves ends. |
| `unprotected-*` | The relay nodes or uplinks have no room for a backup, as the plan reports, and the parent fails while no director runs. In seed 7000459, the directors fail during a transition, and every member of the route is full or holds its reserve for the same failure. |
| `slow-director-link-*` | A new route reaches its publisher late, because a slow director connection is noticed only by a ping (51000747), or because the proxy that it has just chosen becomes slow, and is replaced after 1 s (2006007). In seed 62000226, new routes reach their publishers up to 1.9 s late while one replica is partitioned, and subscriptions start 850 ms after their grace period. |
| `long-edit-list-*` | A track with 2,000 edits starts a new incarnation, or passes a restarted relay node, on a slow uplink. Its frames wait until each subscriber has the new log of about 50 kB, which uses only idle uplink (also seeds 7004849, 52000931 and 52001322). Reusing the previous incarnation's log was not tried. |
| `proxy-of-all-peers-*` | See `proxy-displaces-media.md`. |
| `backlog-after-short-outage-*` | A relaying host drops its media for 340 ms, which is less than the deadline. It then sends its backlog oldest first, so its frames leave about 300 ms old, until it defers that standing queue and five more frames are lost. No fix was tried. |

Seeds 3400250 and 7000095 are fixed: `publisher-refuses-orphan.md`.

**Tried in vain:** Replacing an answered proxy at the first late update, instead of after 1 s, changed neither seed 2002758 nor 2006007.

**In 0.3.0,** `backlog-after-short-outage`, both `only-supplier-is-full`, `proxy-of-all-peers` and `unprotected-in-director-outage-31001677` pass on their own seeds and on seeds 1 to 30.
Which change ended them was not traced, so the causes may remain. `slow-director-link-2006007` and `unprotected-in-director-outage-7000459` pass on their own seeds, and fail
on one of those 30: seed 20 with a freeze of 520 ms, and seed 26 with one of 3.7 s.

## After 0.3.0

Each row has other seeds than the one before, unless stated, and includes all other changes of its time.

| Build | Schedules | Failures |
|---|---|---|
| Before [standing queues](../standing-queues.md) were deferred | 3,000 from 81000001 | 8 |
| With that, and a budget for segments | The same | 6 |
| With smaller edit pages and the other fixes of uplinks | 2,000 from 83000001 | 2 |

On the last build, 3 of 18 earlier failures remain. Four of those that pass were traced as freezes of 550 to 650 ms, about 1 s after the directors had returned. These causes are open:

| Seeds | Cause | What stands in the way |
|---|---|---|
| 53700364, 53705757, 81002736, 83001609 | At a demand of 1.2 and without directors, a publisher's link to a child fails, and the route's only other member declines for lack of uplink | A copy would freeze another subscription. P3 requires spare uplink here, and the checker does not |
| 53705227, 53707983 | The plan reports a private host's subscription as `unprotected`, and its only relay node fails without directors | Only members of a route can supply it. P3 excludes the case, and the checker does not |
| 82001018 | A publisher with 2,293 edits returns behind a proxy, and applies no version for 2.7 s | Probably its snapshot, on the proxy's spare uplink. Not traced further |
| 83000491 | A new process pauses for 4.5 s between its connection and its `Hello`. The replica subtracts its age from the time of the connection, so it looks older than a predecessor that started 2 s earlier, and exits | Stating the age at the start of the attempt would make an older process with a slow connection look newer |
| 53709778 | After a restore, a link drops media, so a child of the publisher gets no segment of the new incarnation | It has no backup that would advertise the stream, and waits 2.3 s for a plan |

`cut-beside-slow-uplinks` fails on 9 of 20 seeds, before and after. In five, the subscription was staged when the directors failed, and in four its route
had no third member. P3 and P5 exclude both, but the scenario lacks the `recovery` criteria with which the checker does.
