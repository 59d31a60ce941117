# A publisher relayed other tracks while its own was shed

**Found by:** An independent tester (a model), in the simulator. With 5 Mbps publishers at a demand of 0.08, over 100
subscriptions stayed shed. With 6 Mbps video at a demand of 0.54, 3 did.

**Cause:** The planner made room only by moving single edges. That cannot free a weak host that has the only copy of another
weak publisher. It also asked for room for a whole copy where a shared reserve sufficed. And the subscribers of one stream used
up all three longer searches of a run.

**Fix:** The longer search rebuilds the other trees in which the publisher is a supplier, and turns a second copy of its other
track into a shared reserve. It fails at most once for each stream, except for hosts without a link to the publisher.

**Failed attempt:** Rebuilding only the trees in which the publisher is a parent left 45 subscriptions shed.

**Cost:** A run that cannot place a subscription takes longer. After a change of scene near capacity, some new subscriptions are
still reported as shed for about 0.6 s.

**Test:** `weak_publisher_stops_relaying_to_send_its_own_track`, `second_copy_of_a_track_becomes_a_reserve_that_another_track_shares`.
