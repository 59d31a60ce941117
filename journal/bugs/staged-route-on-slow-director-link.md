# A staged subscription started late after its publisher's director connection had become slow

**Found by:** The fault campaign. The subscription started 0.6 s after its grace period (seed 2002758), or only after a director outage that began 1 s later (seed 51000747, 4.7 s).

**Cause:** Peers announce a new manifest, but cannot announce a route. The publisher pinged once, 50 ms after the manifest. The route of a
staged subscription comes later, so a fault in between was noticed only by the next periodic ping.

**Fix:** The publisher pings every 150 ms while a new subscription is in none of its routes, for up to 1.5 s. Seed 2002758 passes. Seed 51000747
falls to 650 ms, which is still above the campaign's gate of 500 ms.

**Cost:** Up to 10 more pings from a publisher after a change whose subscription is staged or shed.

**Test:** `a_publisher_uses_a_peer_if_its_replica_fails_while_a_subscription_is_staged`, and the stored schedule `staged-route-on-slow-director-link-2002758`.
