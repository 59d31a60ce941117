# With a private host, a departed publisher's picture stayed for 3 s

**Found by:** A review of the documents (by a model).

**Cause:** The page drops a held picture when its host lists the publisher as absent. A host could not tell an absent host
from a joined one to which it may not link, because the director sent no `Peer` for either.

**Fix:** The snapshot and the updates name the joined hosts that the receiver may not link to, without keys or addresses.

**Cost:** The control protocol has one more snapshot field and one more update. Every host learns whether a private host has joined.

**Test:** `a_private_host_is_absent_unless_it_has_joined`, `a_private_host_learns_which_other_hosts_have_joined`.
