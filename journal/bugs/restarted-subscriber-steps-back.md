# A restarted subscriber delivered earlier sequence numbers

**Found by:** An independent tester (a model), on real processes.

**Symptom:** After a restart onto a source whose timestamps led its rendition's encoder by 450 ms, the sequence stepped back by up to 19.

**Cause:** A frame is numbered at its submission and waits for its timestamp. The new process skipped only the frames whose timestamp preceded its join.

**Fix:** If a track has several encoders, its segments state that wait, and a subscriber skips the frames that were submitted before its join.

**Test:** `a_restarted_subscriber_skips_the_frames_that_another_rendition_has_overtaken`.
