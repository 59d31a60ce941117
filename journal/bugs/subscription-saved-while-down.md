# A subscription that was saved while one of its hosts was down waited for the directors

**Found by:** The fault campaign and an independent tester (a model). If the host returned while no director ran, the
subscription got no frame until one did. This was the most frequent cause among the campaign's freezes.

**Cause:** Only a running subscription got a dormant node. A publisher also learned routes only from a director.

**Fix:** A subscription that is new or staged gets a dormant node too, behind a relay node if a host is private. The peers
of a down publisher hold its new routes in the sealed envelope that also carries a renewal.

**Cost:** A larger envelope, which the peers get again whenever those routes change. New video gets no dormant node
at a host with a slow downlink, where it could harm running tracks.

A track that is *added* in that time also needs the manifest; see `track-added-while-publisher-down.md`.

**Test:** `a_subscription_that_is_saved_while_one_of_its_hosts_is_suspect_gets_a_dormant_node`, and the stored schedule
`subscriber-of-down-publisher-7003731`.
