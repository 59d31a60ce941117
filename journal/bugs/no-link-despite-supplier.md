# A subscription stayed shed with `no_link` although it had a link

**Found by:** The fault campaign (seeds 41001865 and 41001582).

**Cause:** There were two.

- For a subscriber with one possible supplier, the planner looked only at the lowest rendition. Without a link to the publisher, and with
  its supplier on a better rendition, the subscription was shed for good. A pair of hosts that cannot connect is enough for that.
- A subscriber that lost its last supplier beside a broken link left the route. If the link returned while no director ran, nothing started.

**Fix:** The planner takes the lowest rendition that has a supplier. A running subscription that is shed with `no_link` keeps a dormant node.
An `unprotected` subscription whose backup would be a full relay node now has the cause `backup_capacity`; it had `no_link`
(`subscriber_that_a_full_relay_node_could_protect_lacks_capacity_and_no_link`).

**Test:** `subscriber_without_a_link_to_the_publisher_takes_the_rendition_of_its_only_supplier`,
`subscriber_that_loses_its_only_supplier_beside_a_broken_link_keeps_a_dormant_node`, and the stored schedules
`supplier-of-other-rendition-41001865` and `shed-without-link-41001582`.
