# A short uplink shed a broadcast's video and kept the monitor's

**Found by:** an independent tester (a model).

**How it showed:** Without directors, a publisher's uplink fell to 5 Mbps. The broadcast got no frame for 20 s, while the monitor got every frame of another track.

**Cause:** Only the planner knew monitors. A host ranked their copies like any child's.

**Fix:** A host admits the copies for monitors after all others, and neither lowers its bitrate nor moves load for them.

**Test:** `the_copy_for_a_monitor_displaces_none_for_a_broadcast`.
