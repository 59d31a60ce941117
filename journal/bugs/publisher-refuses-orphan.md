# A publisher refused to repair a failure that it had seen itself

**Found by:** The fault campaign (seeds 3400250, 7000095 and 61000959), as freezes of 550 to 700 ms after `cut_inbound` of a relaying host.

**Cause:** A host that receives nothing still sends heartbeats, so its child suspects it 400 to 600 ms later than the publisher does, and first
requests a repair for lag. A publisher with a recent queue of 100 ms refused each such request, because its own queue usually causes the lag.
The child then avoided its only backup for 700 ms.

**Fix:** The refusal applies only while the publisher reaches the child's parent. Admission still limits the lease to the uplink.
The three seeds miss 0, 3 and 1 frames instead of 14, 7 and 6, and freeze for at most 150 ms.

**Failed attempt:** Asking the backup again as soon as the parent is suspected changed none of the three seeds further, and was not kept.

**Test:** The stored schedule `lag-below-failed-parent-3400250`.
