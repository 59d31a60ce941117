# A host sent checks for a remote peer into its own LAN

- **Found by** a review of the documents (by a model). A peer at another site lists its private address, such as 192.168.1.50, and the
  host's ICE checks went to whichever local machine had that address.
- **Cause.** Every listed address was a candidate from the start.
- **Fix.** If this host has a public IPv4 address, or both have IPv6, and no public address or /64 prefix is shared, the peer's private
  addresses are checked only after 1 s without a nomination. A peer that is reachable at its public address causes no check in the LAN.
- **Failed attempt.** Never using them, also for tunnels and for the handshakes of a host with `--advertise`. An independent tester (a model) showed
  hosts on one LAN that then had no link: behind two public addresses, or when one listed only a private address. Only a packet
  to the address can tell such a peer from a remote one, so the remaining checks are forced.
- **Cost.** Those hosts connect 1 s later.
- **Tests:** `the_private_address_of_a_peer_at_another_site_is_checked_only_if_the_public_one_fails`, `private_addresses_are_omitted_only_for_a_peer_at_another_site`.
