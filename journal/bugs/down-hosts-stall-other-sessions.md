# Hosts that were down in one large session stalled every other session

**Found by:** an independent tester (a model).

**How it showed:** With 75 of one session's 250 hosts down, a `blank` in an unrelated session took up to 3 s instead of 0.02 s, and each replica used 0.7 cores.

**Cause:** For each revision, each connection scanned all tracks and routes for each down host. After each renewal that it sent, it started that scan again, and each connection sealed the same envelope.
All of that ran on the runtime that serves every session.

**Fix:** One pass over a revision collects the contents of all renewals, and each is sealed once. The connections of a replica share both, and resume their comparison where they stopped.
The `blank` now takes up to 0.03 s, and a replica 0.2 cores.

**Test:** `all_connections_share_one_scan_of_a_revision_and_one_seal_of_each_renewal`.
