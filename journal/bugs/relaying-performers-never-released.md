# Performers kept relaying after a missing link had opened

**Found by:** A model that traced the freezes of `version-skew`, of up to 8.3 s without a fault.

**Cause:** The planner bridges a missing link with a performer that does not subscribe, but released only relay nodes of the pool. One run began with 128 such relays,
104 of them with fewer than two children. They raised the planned load to 889 of 1,000 Mbps, so subscriptions were shed.

**Fix:** Such a relay leaves if the tree stays protected and costs no more. Without the second condition, plans oscillate.

**Test:** `performers_that_bridged_a_cut_leave_the_trees_after_it`.

**Still missed:** The scenario's gate of 1.15 wire bytes for each payload byte. It has 1.22 to 1.23.
