# The multiview stayed dark beside idle relay nodes

**Found by:** an independent tester (a model).

**How it showed:** A monitor without UDP reached both relay nodes, but got no frame of any track.

**Cause:** Only hosts that were already in a tree could supply a monitor.

**Fix:** If none of them has a link to the monitor, a relay node joins for it, also only on spare capacity.

**Test:** `a_monitor_that_reaches_only_relay_nodes_gets_every_track_through_them`.
