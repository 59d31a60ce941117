# A relay node's slow downlink froze video, and nothing was shed

**Found by:** A test of the downlink estimator (by a model). With two 3 Mbps videos through a downlink of 4 Mbps, 20 to 28% of the frames were on time,
pictures froze for 8.8 s, and the plan listed both subscriptions as running.

**Cause:** The planner applied a reported downlink only to a host's subscriptions, and a relay node has none.

**Failed attempt:** In `0e28d5b`, the same budget selected the tracks that a relay node may forward. In that scenario, 98 to 100% of the expected frames
were then on time (3 seeds). An independent tester (a model) found two regressions, and the change was undone:

- A relay node's `demand_bps` is 0, so it withdrew its estimate after each shedding. Video flapped, and stayed shed for 30 s after the downlink had recovered, instead of 0.4 s.
- It was charged for every lower rendition, so a load that fitted stayed downgraded.

**Fix:** A host without subscriptions takes the most that was routed to it as its demand, so it keeps the estimate until probes pass that. The planner divides a relay node's downlink equally
among the subscribers that reach only slow relay nodes, and applies each share as if it were their own downlink.

**Limits:** Equal shares shed more than necessary if several subscribers take the same tracks. Plans do not move other streams off that relay node; it pauses what does not fit.

**Test:** `slow_downlink_of_a_relay_node_sheds_what_does_not_fit_until_it_ends`.
