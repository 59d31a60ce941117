# Starved hosts waited for each other although one reached the publisher

**Found by:** A test of the liveness fix (by a model). A publisher kept one of its four links, and its subscribers froze for up to 5 s,
until the directors had it up again.

**Cause:** A host looks for another supplier only while it knows of a missing frame. In three cases nobody told it of one.

- The only host with a link to the publisher had a live parent and a live backup, both starved.
- Two orphans held leases from each other, each granted while the other was briefly ahead.
- An offload moved a child to a supplier that depended on the child's own lease, and the released parent sent nothing.

**Fix:** A request from a host's own starved parent counts as a decline, if that host reaches the publisher. A starved host whose lease is
silent for 400 ms probes the other members, the publisher first. A parent advertises its frames to a child that has released it.

| Version | Seeds with a freeze over 2 s |
|---|---|
| Before | 20 of 80; 66 of 200 with release 0.2.0 |
| Decline and advertisement | 12 of 80 |
| With probes | 3 of 80 |
| With the publisher probed first | 1 of 200 (2.3 s) |

**Other options:** Declining every child of a starved host would start a search in the whole tree after each publisher's failure. Dropping a
silent lease would drop the working lease of a track with few frames.

**Cost:** An orphan of an idle track sends one probe each 300 ms.

**Deeper hosts:** An independent tester (a model) showed that this fix reached only depth 2. If the host with the link was deeper and its backup was
not the publisher, all subscribers froze until a director replanned. Now a publisher that reaches none of the hosts that it supplies or protects
advertises its frames to the other members. One that then gets a lease advertises them to the publisher's children, and keeps that lease while
the publisher advertises, because its parent's fragments have passed through itself. Taking any member's starved request as a decline was
not built: an orphan probes one member each 300 ms, and never its grandchildren.

**Test:** `a_host_that_keeps_one_of_four_links_resumes_within_2_s`, `a_publisher_that_reaches_only_a_deep_subscriber_is_bypassed`.
