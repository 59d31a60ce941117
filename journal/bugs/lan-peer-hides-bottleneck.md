# A second host behind one router hid its slow link

- **Found by** an independent tester (a model). The router's uplink or downlink slowed, nothing was shed, and no track delivered.
- **Cause.** Both estimators take one packet without delay, on any link, as proof of an empty queue. A LAN peer always supplied one.
- **Fix.** A peer that has this host's NAT address or IPv6 subnet, and is within 10 ms, takes no part in either estimate or its probes
  while another peer is reachable.
- **Cost and limits.** LAN traffic still counts against a lowered estimate. With one remote peer, its slow downlink reads as the LAN's
  slow uplink.
- **Tests:** `lan_peer_does_not_hide_a_capacity_drop`, `only_the_public_address_of_the_nat_identifies_a_shared_router`.
- **With `--advertise`,** found by a review of that fix, a host recognized no LAN peer, because only address discovery made the comparison. It now
  compares its advertised addresses. Test: `host_with_advertised_address_detects_a_bottleneck_beside_a_lan_peer`.
- **Without a NAT,** found by an independent tester (a model), no IPv4 peer was recognized. A link to this machine now counts, and so does a link
  within a local subnet while two peers are reached through a router. With one, another tester showed that its slow downlink shed the
  video within the subnet, so a single routed peer can still hide a bottleneck there. Tests: `slow_path_to_the_only_routed_peer_does_not_limit_the_subnet`,
  `host_with_two_routed_peers_detects_a_bottleneck_beside_a_peer_in_its_subnet`, `host_without_nat_detects_a_bottleneck_beside_a_peer_on_its_machine`.
