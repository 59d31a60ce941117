# A host behind a peer's director connection outlived its removal

**Found by:** An independent tester (a model). Two such hosts kept exchanging media after their session was deleted.

**Cause:** A replica sent no rejection through a peer.

**Fix:** It sends one, sealed with its own key, before any message that makes the peer close the link or exit.

**Cost and limits:** The link closes right afterwards, so a host that loses this datagram is like a partitioned one.

**Test:** `a_revoked_or_silent_host_receives_nothing_but_its_rejection_through_a_proxy`,
`a_host_exits_on_a_rejection_through_a_peer_only_if_the_directors_sealed_it`.

**Still open.** Repeating the rejection at the replica would pass the expected-failure test and change nothing on real hosts, because the peer
has closed its link by then, or has exited with the session. A fix needs a datagram outside any link, and was not built.
