# A recording lacked the first 3 s after talkback

**Found by:** An independent tester (a model), on real processes.

**Symptom:** Of 4 s that aired from a source with stated capture times, the file had 1.1 s.

**Cause:** The recorder always waited for `max_input_delay`.

**Fix:** It uses the same capture time as the programs.

**Test:** `a_recording_has_the_frames_that_air_after_talkback`.
