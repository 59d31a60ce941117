# A host whose large datagrams were dropped opened no tunnel

- **Found by** an independent tester (a model). The host stayed `down`, although TLS to two relay nodes worked.
- **Cause.** The small ICE checks passed, nominated the failed path again, and each nomination closed the tunnel.
- **Fix.** Checks from an address with a black hole are ignored for 5 minutes, or until it works or the link has no path at all. A
  connection that leaves such an address does not follow the peer's last packets back to it.
- **Cost.** A tunnel can outlast the fault by 5 minutes. If the fault remains, each return to UDP interrupts the link until it is detected again.
- **Test:** `connection_does_not_return_to_the_address_of_a_black_hole`.

## The tunnel outlasted the black hole

- **Found by** a review of that fix, whose cost broke the promise to return to UDP when it works.
- **Cause.** Small checks could not test the path, so only a timer ended the exclusion.
- **Fix.** After a black hole, both ends pad their checks to the full datagram size and ignore small ones. The timer is gone, and with it
  the interruption every 5 minutes.
- **A first version** let each end keep its own state. An independent tester (a model) showed that after a short outage the relay node answered
  padded checks with small ones, for good. An answer now has the size of its check, and a host that only answers accepts both sizes.
- **With 90% loss** of large packets, the same tester showed that a padded check passes by chance and ends a working tunnel repeatedly. A black hole within
  a minute of a return now stops the checks for 5 minutes, so such a path costs one more interruption than in 0.2.0
  (`only_a_black_hole_soon_after_a_return_to_udp_starts_the_backoff`).
- **Cost.** About 10 kbps for each address of such a peer. The padding follows the STUN message, so release 0.2.0 cannot parse these checks.
- **Test:** `a_tunnel_around_a_black_hole_ends_with_the_black_hole`.
