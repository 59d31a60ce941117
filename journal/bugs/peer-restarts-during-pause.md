# A host that resumed without directors got no track of a peer that had restarted meanwhile

**Found by:** An independent tester (a model), also in release 0.2.1. A host is paused, a peer restarts gracefully, the directors fail, and the host resumes. It got none of that peer's tracks until they returned.

**Cause:** The dormant nodes ended when the peer left, and only a director gave a host the new incarnation and addresses of a peer.

**Fix:** An interrupted subscription gets a dormant node again once both hosts are joined. The renewal of a host that is down has the counterparts whose join it may have missed.

**Other option:** A whole snapshot for each such join would go to every peer of every host that is down, again at each restart after a large failure.

**Tests:** `a_suspect_host_gets_its_dormant_nodes_back_when_a_peer_has_left_and_joined_again`, and the scenario `peer-restarts-during-pause-1` in `web/tests/known-issues`.
