# Peers learned a host's IPv6 address past its IPv4 VPN

**Found by:** A review of the documents (by a model). With IPv4 and IPv6 default routes on different interfaces, the host bound
both.

**Cause:** The default media socket was dual-stack wherever IPv6 existed.

**Fix:** It is IPv4 only in that case. Filtering the advertised addresses would not do, because a handshake to a peer's IPv6
address reveals the source too.

**Cost:** a host with an IPv6 tunnel or 464XLAT needs `--listen '[::]:0'` for IPv6. A VPN must start before the host.

**Test:** `media_does_not_use_ipv6_that_bypasses_the_interface_of_ipv4`.
