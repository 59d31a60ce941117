# A clear of an opaque track ignored the input delay

**Found by:** An independent tester (a model), on real processes.

**Symptom:** 48 blanked frames aired.

**Cause:** An opaque frame without `timestamp_us` counted as stating its capture time.

**Fix:** Only `timestamp_us` states it.

**Test:** `a_clear_of_opaque_frames_without_timestamps_waits_for_the_input_delay`.
