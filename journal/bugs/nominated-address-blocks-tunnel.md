# A firewall that passed only STUN prevented the tunnel

- **Found by** an independent tester (a model). The host got no frame, although TLS to the relay node worked. If UDP failed just after a
  nomination, the tunnel opened after 10 s instead of 1.4 s.
- **Cause.** A nominated address closed the tunnel, whether or not the link's own packets passed there.
- **Fix.** The tunnel opens regardless of a nomination, and stays open until the nominated address answers a handshake.
- **Test:** `a_host_whose_firewall_passes_only_stun_uses_a_tunnel`.
