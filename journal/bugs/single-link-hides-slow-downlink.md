# A host with one link never reported its slow downlink

- **Found by** an independent tester (a model). A private host behind the only relay node lost most of its video, and nothing was shed.
- **Cause.** The downlink estimator needed delay or loss on two links. The relay node did not react, as its other links had no delay.
- **Fix.** In a session of more than two hosts, a link that has carried every packet for 1 s stands for the downlink.
- **Cost.** A lasting overload of that peer's uplink or of the path is reported as a slow downlink.
- **Test:** `bottleneck_behind_the_only_link_is_measured`.
- **Still open:** `known_issue_slow_downlink_of_the_only_peer_reads_as_a_slow_uplink`.

## After a join

- **Found by** an independent tester (a model). The fix worked only after the first change of the manifest that followed the host's join.
- **Cause.** The host count came from the previous manifest, which is empty at a join.
- **Fix.** It comes from the new one.
- **Test:** `slow_downlink_behind_the_only_link_is_detected_without_a_change_of_the_manifest`.

## Why two hosts cannot locate the bottleneck

A queue at the sender's uplink and one at the receiver's downlink give both ends the same arrival times and losses, so no rule on the link's
packets can tell them apart. The rate is right either way; only the reported cause is wrong. A fix needs a third path, such as packets to a director timed
with each probe, and was not tried.

A relay node's slow downlink is detected, but not planned: `relay-downlink-not-planned.md`.
