# Pictures froze while many hosts unsubscribed in turn

**Found by:** A model, which reversed the script of `rolling-setup-freezes-pictures.md`. The remaining hosts' pictures froze for 2.7 s, also after that fix.

**Cause:** Each unsubscription changes the key at once, and each new key went to every neighbor in a whole segment, wrapped for every subscriber.

**Fix:** Keys are wrapped for groups of readers, and segments travel as deltas. See `../signaling-budget.md`.

**Tests:** `a_rolling_unsubscription_from_a_voice_costs_its_publisher_no_video_frame`, `only_the_readers_of_a_segment_can_derive_its_key`.
