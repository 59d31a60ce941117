# A host waited for a proxy that had lost its own replica

**Found by:** The fault campaign (seed 3300998). A relay node without a director connection applied a version after 3.06 s,
although seven of its peers had one.

**Cause:** It took the first offer, from a peer whose own connection had just been cut, and discarded the other offers because
a connection was opening. That one timed out after 2 s.

**Fix:** The host keeps another peer's offer of a missing update, and uses it if the first proxy has not answered within 1 s.

**Test:** `a_host_uses_a_later_offer_if_its_proxy_does_not_answer`, and the stored schedule `proxy-without-director-3300998`.
