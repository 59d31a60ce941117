# One failed link shed two subscriptions although a host reached both ends

**Found by:** an independent tester (a model).

**How it showed:** A viewer of a lower rendition relayed it to a guest that reached nobody else. After the viewer lost its link to the publisher, both stayed shed beside a host that received the source.

**Cause:** Only subscribers without children moved to another rendition, and the guest could not move first.

**Fix:** An interrupted subscriber moves in any case. Its children are repaired like orphans, or pass admission again.

**Test:** `interrupted_subscriber_takes_its_child_to_the_rendition_of_a_bridge`.
