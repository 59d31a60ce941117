# A track that was added during a cut waited for the directors after they had restarted

**Found by:** An independent tester (a model). Its publisher returned during a later outage, and sent no frame of it.

**Cause:** Each connection remembered the additions that it had seen, so a new one replaced the renewal with one that lacked the snapshot.

**Fix:** From rules version 7, a member stores when it last got a track and when it was declared down. The connections keep neither.

**Test:** `a_new_connection_also_sends_the_snapshot_for_an_added_track`.
