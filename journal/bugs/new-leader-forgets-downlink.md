# A new leader routed shed video into a slow downlink

**Found by:** An independent tester (a model). After a failover, a distant host with a slow downlink lost 1 to 2 s of its running media.

**Cause:** A new leader plans for a host that has not reported within 700 ms from its committed uplink. The downlink, the
TLS fallback and the renditions that its encoders send were not committed, and got their defaults.

**Fix:** A plan's log entry carries them with the uplink.

**Cost:** Three more fields for each member in the log and the snapshot. Stored data without them reads as before.

**Test:** `new_leader_keeps_the_plan_for_the_last_measurement_of_a_silent_host`.
