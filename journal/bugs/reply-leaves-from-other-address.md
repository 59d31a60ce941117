# A host that advertised a secondary address replied from its primary one

- **Found by** an independent tester (a model). Peers behind a stateful firewall got no link.
- **Cause.** The media socket let the system select every source address.
- **Fix.** A host with `--advertise` on a wildcard socket sends to each peer from the address at which that peer's datagrams arrive.
- **Cost.** One map lookup for each received message and each send on such a host.
- **Test:** `reply_leaves_from_the_address_of_the_request`.
