# Audio without any valid frame got no warning

**Found by:** An independent tester (a model). Opus in MPEG-TS without control headers gave no frame and no warning.

**Cause:** Invalid bytes were reported only after a valid frame, because input may start inside a frame.

**Fix:** They are also reported once 8 kB have passed without a frame.

**Test:** `audio_without_any_valid_frame_is_reported`.
