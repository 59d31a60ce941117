# A scene's standby entry ended talkback

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After the take, the listener's headphones were silent and its output aired 4 s of the guest.

**Cause:** `take_scene` overwrote the monitor subscription with the scene's bus.

**Fix:** From rules version 7, a standby entry leaves a monitor subscription of audio unchanged. Older log entries replay as before.

**Test:** `a_standby_entry_of_a_scene_ends_talkback_only_under_earlier_rules`.
