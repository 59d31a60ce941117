# Peers did not announce a move to the monitor bus

**Found by:** An independent tester (a model), on real processes.

**Symptom:** With both ends on a hung replica, the voice aired for 1.4 s after the move.

**Cause:** `find_concerned_hosts` compared only the subscribers of a track.

**Fix:** It also compares `bus` and `standby`.

**Test:** `a_change_of_the_bus_or_of_standby_concerns_both_ends`.
