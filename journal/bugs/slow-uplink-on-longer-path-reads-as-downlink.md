# A relay node's slow uplink can still read as its hosts' downlinks

- **Found by** an independent tester (a model), as a remainder of [an earlier fix](slow-uplink-with-jitter-reads-as-downlink.md). **Open.**
  - A relay node with two peers got 40 ms of jitter, a path that was 120 ms longer and 2 Mbps. In 3 of 5 dips, both hosts reported a downlink of 1.1 to 1.4 Mbps.
    Their video was shed as `downlink_capacity`, and returned 13 s or more after the capacity.
  - With a tunneled host and a plain shaper on the relay node's uplink, that host reported a downlink for 15 to 35 s in 3 of 3 runs. It lost about half of its audio for 5 to 10 s.
    This case has no test, and its cause was not examined.
- **Cause of the first case, inferred.** A sender's announcement of a queue excuses overloads for 2 s. On that path, the sender needs longer to clear its queue.
- **No fix was tried.** A longer excuse delays the detection of a real slow downlink behind such a sender by as much, and that already takes 3 to 6 s.
- **Test:** `known_issue_slow_uplink_with_jitter_on_a_longer_path_reads_as_slow_downlinks`. 5 of its 8 seeds fail, and none without the longer path.
