# The state was `recording` while a withheld voice was recorded as silence

**Found by:** An independent tester (a model). After a break or a cleared `mute`, an unverified encoder's files had 25 s of silence, without an error.

**Cause:** The recorder judged only the frames that reached it. Refused ones never do, and those that are kept off air look muted.

**Fix:** The host keeps since when a source's frames are refused. That counts like any other interruption, unless the files still get the source's frames.

**Test:** `a_track_whose_frames_are_refused_is_not_reported_as_recording`.
