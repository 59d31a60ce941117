# Peers learned a host's IPv6 address past its IPv4 VPN

**Found by:** A review of the documents (by a model). With IPv4 and IPv6 default routes on different interfaces, the host bound
both.

**Cause:** The default media socket was dual-stack wherever IPv6 existed.

**Fix:** It is IPv4 only in that case. Filtering the advertised addresses would not do, because a handshake to a peer's IPv6
address reveals the source too.

**Cost:** a host with an IPv6 tunnel or 464XLAT needs `--listen '[::]:0'` for IPv6. A VPN must start before the host.

**Test:** `media_does_not_use_ipv6_that_bypasses_the_interface_of_ipv4`.

## 464XLAT lost IPv6

**Found by:** A review of that fix. On a mobile network with 464XLAT, IPv4 has an interface of its own, so media used only IPv4, behind a carrier's NAT.

**Fix:** An IPv4 source in 192.0.0.0/29, which RFC 7335 reserves for this, does not count as another interface. An IPv6 tunnel looks
exactly like IPv6 beside an IPv4 VPN, and still needs `--listen`.

**Test:** `media_uses_ipv6_beside_the_ipv4_interface_of_464xlat`.
