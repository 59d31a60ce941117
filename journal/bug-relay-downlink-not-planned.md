# A relay node's slow downlink froze video, and nothing was shed

**Found by:** A test of the downlink estimator (by a model). With two 3 Mbps videos through a downlink of 4 Mbps, 20 to 28% of the frames were on time,
pictures froze for 8.8 s, and the plan listed both subscriptions as running.

**Cause:** The planner applied a reported downlink only to a host's subscriptions, and a relay node has none.

**Fix:** The same budget now selects the tracks that a relay node may forward: first those with a subscriber that has no link to the publisher,
then those that it already forwards. Subscriptions that need it for another track are downgraded or shed with `downlink_capacity`. In that
scenario, 98 to 100% of the expected frames are then on time (3 seeds).

**Cost:** A relay node is charged for each permitted rendition of a track, because its children may take different ones.

**Test:** `slow_downlink_of_a_relay_node_sheds_the_video_that_does_not_fit`, `slow_downlink_of_a_relay_node_sheds_only_what_no_other_one_can_forward`.
