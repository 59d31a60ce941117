# A second host behind one router hid its slow link

- **Found by** an independent tester (a model). The router's uplink or downlink slowed, nothing was shed, and no track delivered.
- **Cause.** Both estimators take one packet without delay, on any link, as proof of an empty queue. A LAN peer always supplied one.
- **Fix.** A peer that has this host's NAT address or IPv6 subnet, and is within 10 ms, takes no part in either estimate or its probes
  while another peer is reachable.
- **Cost and limits.** LAN traffic still counts against a lowered estimate. With one remote peer, its slow downlink reads as the LAN's
  slow uplink. A host with `--advertise` recognizes no LAN peer.
- **Tests:** `lan_peer_does_not_hide_a_capacity_drop`, `only_the_public_address_of_the_nat_identifies_a_shared_router`.
- **Still open:** `known_issue_host_with_advertised_address_recognizes_no_lan_peer`.
