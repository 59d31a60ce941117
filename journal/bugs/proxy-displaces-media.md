# A proxy's forwarded updates displaced its video

**Found by:** The fault campaign (seeds 41000328 and 41007217), as freezes of about 600 ms, 1 s after a director outage had ended.

**Cause:** The first host that reconnects is the proxy of all its peers. It forwarded 50 kB of small updates within 0.7 s on an uplink
of 1.4 Mbps, all ahead of its media.

**Failed attempt:** Small chunks preceded media only within 5% of the uplink, and the others waited for idle uplink or for 700 ms. Both seeds passed.
An independent tester (a model) then found a worse regression: with 9 of 10 hosts behind one proxy of 1.4 Mbps, 4 to 33 of 240 edits were refused, and
versions arrived up to 3.2 s late. The change was undone.

**Fix:** The peers reconnected within 0.8 s, but kept their proxied connections for 3 s more, and got every update twice. A connection that was
opened for lack of a direct one now ends as soon as a new one answers a ping, unless an update has been late on it. On 100 other seeds of that
scenario, missed frames fell from 113 to 18, and freezes of 300 ms or more from 7 to 0. Seeds 2007503 and 7003917 pass too. Ending it at the
welcome was as good, but gave up a working proxy for a connection that passes nothing else.

**Still open:** The burst before the peers have reconnected can still freeze a picture for 550 ms (scenario `proxy-of-all-peers-2005207`; seed 7004487).
Delaying the proxied connections would delay edits, as the failed attempt did.

**Cost:** A host whose new replica lags opens another proxied connection, 100 ms after a peer's next announcement.

**Test:** `a_proxied_connection_ends_as_soon_as_a_new_direct_one_answers_a_ping`, and the stored schedule `proxy-of-all-peers-41000328`.
