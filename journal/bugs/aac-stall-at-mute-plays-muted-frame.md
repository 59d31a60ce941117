# A stall at a mute of AAC still played 20 ms of it

**Found by:** An independent tester (a model). The frames at the target of a scheduled `mute` were missing for 0.7 s.

**Cause:** [The held frame](aac-mute-plays-first-muted-frame.md) was silenced only by a muted successor, and was otherwise released at its timeout.

**Fix:** The output also silences it when a `mute` that starts with its successor comes into force.

**Test:** `the_aac_frame_before_a_mute_is_withheld_although_no_muted_frame_arrives`.
