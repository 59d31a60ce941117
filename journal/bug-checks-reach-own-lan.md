# A host sent checks for a remote peer into its own LAN

- **Found by** a review of the documents (by a model). A peer at another site lists its private address, such as 192.168.1.50, and the
  host's ICE checks went to whichever local machine had that address.
- **Cause.** Every listed address was a candidate. The same held for the handshakes of a host with `--advertise`, and for tunnels.
- **Fix.** All three skip a peer's private addresses if this host has a public IPv4 address, or both have IPv6, and no public address or /64 prefix is shared.
  A host without a public address, as with directors on its own network or VPN, still tries all.
- **Cost and limits.** Two hosts on one private network that leave it through different public addresses now connect through those. Listed addresses are
  not verified, so an invited peer that lists this host's public address still gets checks at its private ones.
- **Tests:** `the_private_address_of_a_peer_at_another_site_is_not_checked`, `private_addresses_are_omitted_only_for_a_peer_at_another_site`.
