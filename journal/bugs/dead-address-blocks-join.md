# An address that dropped packets kept a host from joining

**Found by:** an independent tester (a model).

**How it showed:** With broken IPv6 and directors that had both A and AAAA records, a host never joined.

**Cause:** The addresses were tried in turn, and the attempt timed out while it still waited for the first.

**Fix:** Attempts start 250 ms apart and alternate between address families, as in RFC 8305.

**Cost:** On a path with a longer round trip, a second connection is opened and dropped.

**Tests:** `an_address_that_drops_packets_does_not_block_the_next`.
