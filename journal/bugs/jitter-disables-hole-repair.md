# No hole was repaired over a link with jitter

- **Found by** a model, in a trace of `real-show-wifi`: backups that had a frame answered no request for it.
- **Cause.** For 5 s after one delay of 30 ms, a supplier backfilled only frames under 140 ms old. A hole is requested at 170 ms or later.
- **Fix.** That limit no longer applies to a video hole. It is two frames, uses spare uplink, and is not requested while the receiver sees a queue.
  [Other changes for jitter](../jitter-and-repair.md) cost more than they gained.
- **Test:** `a_backup_repairs_a_hole_although_its_link_had_a_queue_2_s_ago`.
