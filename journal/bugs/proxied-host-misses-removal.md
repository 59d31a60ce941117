# A host behind a peer's director connection outlived its removal

**Found by:** An independent tester (a model). Two such hosts kept exchanging media after their session was deleted.

**Cause:** A replica sent no rejection through a peer.

**Fix:** It sends one, sealed with its own key, before any message that makes the peer close the link or exit.

**Test:** `a_revoked_or_silent_host_receives_nothing_but_its_rejection_through_a_proxy`,
`a_host_exits_on_a_rejection_through_a_peer_only_if_the_directors_sealed_it`.

## A lost rejection

**Cause:** The peer closes the link right after the rejection, so nothing retransmitted it. Repeating it at the replica, as the expected-failure test
asked, would have changed nothing on real hosts.

**Fix:** The peer keeps the sealed rejection, and sends it outside any link in reply to that host's datagrams, at most twice a second.

**Limits:** If the peer has exited with the session, or the host had no connection through it at its removal, nothing that the host reaches has a
rejection for it. It is then a partitioned host, and exits when it reaches a director.

**Test:** `a_host_that_loses_its_rejection_gets_it_again_after_its_link_has_closed`.
