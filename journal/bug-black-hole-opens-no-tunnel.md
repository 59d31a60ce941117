# A host whose large datagrams were dropped opened no tunnel

- **Found by** an independent tester (a model). The host stayed `down`, although TLS to two relay nodes worked.
- **Cause.** The small ICE checks passed, nominated the failed path again, and each nomination closed the tunnel.
- **Fix.** Checks from an address with a black hole are ignored for 5 minutes, or until it works or the link has no path at all. A
  connection that leaves such an address does not follow the peer's last packets back to it.
- **Cost.** A tunnel can outlast the fault by 5 minutes. If the fault remains, each return to UDP interrupts the link until it is detected again.
- **Test:** `connection_does_not_return_to_the_address_of_a_black_hole`.
