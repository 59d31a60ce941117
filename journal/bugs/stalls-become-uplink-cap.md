# Stalls of a machine could cap its uplink without end

- **Found by** a design review (by a model), as a suspect for the freezes of 45 s on stalling machines. On real machines with 22 to 37% of stolen time, two hosts then reported 1 Mbps, and their own tracks were shed for 12 to 17 s.
- **Cause.** The driver counted the wall time of each iteration as busy time, and recorded it in the window in which the iteration ended. Two stalls in a row read as a busy share of 3 or more,
  and the cap was the send rate divided by that share. It ended only below a share of 0.2. A host that still received its subscriptions could stay above that, and the shed load could not raise the cap.
- **Fix.** An iteration counts at most 8 times the CPU time of its thread, on Linux. A window's share is at most 1. The cap ends after 1.5 s with a share under 0.6, and is never below twice the host's own tracks.
- **Not chosen.** CPU time alone would never cap a relay that shares its core. An unconditional expiry would overload a relay that really is at its limit every 2 s.
- **Tests:** `a_capacity_leaves_room_for_the_own_tracks`, `work_is_busy_time_and_a_stall_is_not`, `a_capacity_expires_although_receiving_keeps_the_thread_partly_busy`, `a_capacity_lasts_while_the_load_is_near_it`.
