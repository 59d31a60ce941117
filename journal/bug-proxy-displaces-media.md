# A proxy's forwarded updates displaced its video

**Found by:** The fault campaign (seeds 41000328 and 41007217), as freezes of about 600 ms, 1 s after a director outage had ended.

**Cause:** The first host that reconnects is the proxy of all its peers. It forwarded 50 kB of small updates within 0.7 s on an uplink
of 1.4 Mbps, all ahead of its media.

**Fix:** Small chunks precede media only within 5% of the uplink, averaged over 500 ms. The others wait for idle uplink, or for 700 ms.

**Cost:** An edit that arrives through a busy proxy during such a burst can be up to 700 ms later.

**Test:** The stored schedule `proxy-of-all-peers-41000328`.
