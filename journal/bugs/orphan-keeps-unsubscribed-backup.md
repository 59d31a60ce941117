# An orphan kept its lease from a backup that had no supply

**Found by:** The fault campaign. This caused most of its freezes of over 2 s, each of which began 3 s into a director outage.

**Cause:** The directors failed between a change and its routes. After 3 s, suppliers stopped serving the unsubscribed hosts
(see `unsubscribed-host-delivers.md`). Such a host declined its receivers once, but granted their next request. A receiver
whose backup it was got no advertisement of newer frames, so it never looked for another supplier.

**Fix:** A host that is handing over refuses every request. A starved host also declines the receivers whose backup it is, which covers a
host that lacks the change. They keep a standby lease, so they still resume with their backup. The decline is repeated while frames flow,
because a child otherwise returned to an unsubscribed parent whose supplier had applied the change later (seed 31002617).

**Result:** In 241 schedules whose director outage was moved to 6 ms after a change of scene, 13 froze for over 2 s before, and none after.

**Test:** `an_orphan_leaves_an_unsubscribed_backup_without_a_new_route`, and the stored schedules `unsubscribed-backup-31001716`
and `return-to-unsubscribed-parent-31002617`.
