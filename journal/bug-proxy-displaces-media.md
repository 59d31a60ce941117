# A proxy's forwarded updates displaced its video

**Found by:** The fault campaign (seeds 41000328 and 41007217), as freezes of about 600 ms, 1 s after a director outage had ended.

**Cause:** The first host that reconnects is the proxy of all its peers. It forwarded 50 kB of small updates within 0.7 s on an uplink
of 1.4 Mbps, all ahead of its media.

**Failed attempt:** Small chunks preceded media only within 5% of the uplink, and the others waited for idle uplink or for 700 ms. Both seeds passed.
An independent tester (a model) then found a worse regression: with 9 of 10 hosts behind one proxy of 1.4 Mbps, 4 to 33 of 240 edits were refused, and
versions arrived up to 3.2 s late. The change was undone.

**Still open:** The scenario `proxy-of-all-peers-41000328`, which is expected to fail.
