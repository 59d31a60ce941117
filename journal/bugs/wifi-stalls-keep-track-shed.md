# On stalling Wi-Fi, one dip shed video while the stalls lasted

- **Found by** an independent tester (a model), after a design review predicted it. With a stall of 200 ms in each second, tracks were still shed 48 s after a dip of 2 s.
- **Cause.** Beside a broadcast, no probe ran within 1.5 s of a stall. A probe that met a stall's backlog also counted as failed, and the next one waited up to 9 s.
- **Fix.** Stalls delay the probe of a fallen estimate by at most 1 s. A queue that leaves faster than the probe is sent is no verdict.
  On processes, one run of that fix still took 17.5 s: TCP's catch-up counted as new traffic and erased the highest known rate. Other traffic now lowers that rate only by as much as the estimate.
- **Tests:** `a_stalling_uplink_beside_a_broadcast_recovers_from_a_dip`, `other_traffic_after_a_dip_does_not_erase_the_earlier_capacity`.
