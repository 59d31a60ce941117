# A planned subscription did not start before a director outage

**Found by:** The fault campaign (seeds 9108898 and 31002122), as freezes of 4 to 7 s.

**Cause:** The subscription had been shed or staged, so it had never run. The directors committed its route while the publisher's connection
was cut or delayed by seconds, and all failed within 0.7 s. No running process had the route, so no host can start the subscription.

**Fix:** The checker was wrong: it excused this wait for a subscription that was just saved, but not for one that was just planned. It now does, only if the
publisher's connection had a fault, and only until the first frame.

**Test:** `a_director_outage_excuses_a_route_only_if_the_publishers_connection_has_lost_it`, and the stored schedule
`route-lost-with-director-link-31002122`.
