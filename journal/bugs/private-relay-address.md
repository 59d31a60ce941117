# A private host with the role relay showed its address to every peer

**Found by:** an independent tester (a model).

**How it showed:** After `update_host` with `role: "relay"`, a performer sent packets to the address of a host that was still private.

**Cause:** `Host::may_link_to` permitted each link of a relay node, also if the relay node was the private end.

**Fix:** Each private end now needs a relay node at the other end. Refusing the combination would not have protected the manifests that already have it.

**Test:** `only_relay_nodes_learn_the_address_of_a_private_host_whatever_its_role`.
