# A broken link was not bypassed although the bypass fitted

**Found by:** The fault campaign. One cut link froze a subscription for 2.6 to 3.1 s (seeds 2001918, 2009750, 7007603 and 7008698).

**Cause:** The planner looked for a new parent while the broken edge still held its copy, so a full publisher had none for a
relay node. It never placed a subscriber below its own child. For a subscriber with one possible supplier, it moved no other edge.

**Fix:** As a last resort, the planner removes the subscriber and adds it again. It also releases capacity at an only supplier.

**Cost:** Such a subscription may be `unprotected`.

**Test:** `relay_node_takes_the_copy_of_a_broken_link_at_a_full_publisher`, `subscriber_moves_below_its_child_after_a_broken_link`,
`only_supplier_beside_a_broken_link_releases_capacity_for_a_new_subscriber`.
