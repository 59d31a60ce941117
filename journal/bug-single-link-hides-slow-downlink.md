# A host with one link never reported its slow downlink

- **Found by** an independent tester (a model). A private host behind the only relay node lost most of its video, and nothing was shed.
- **Cause.** The downlink estimator needed delay or loss on two links. The relay node did not react, as its other links had no delay.
- **Fix.** In a session of more than two hosts, a link that has carried every packet for 1 s stands for the downlink.
- **Cost.** A lasting overload of that peer's uplink or of the path is reported as a slow downlink.
- **Test:** `bottleneck_behind_the_only_link_is_measured`.
- **Still open:** `known_issue_slow_downlink_of_the_only_peer_reads_as_a_slow_uplink`.
