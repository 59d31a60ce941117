# A failed recording never resumed with an encoder that sends keyframes on request

**Found by:** An independent tester (a model). 30 s after the disk was freed, the state was still `failed`.

**Cause:** Only the first file of a take requested a keyframe, once.

**Fix:** The need lasts until the keyframe arrives, and the request repeats after 1 to 8 s. A file that is due to end waits 10 s before it asks.

**Test:** `a_failed_recording_asks_for_the_keyframe_with_which_it_resumes`, `requests_repeat_and_the_stage_replaces_the_source_only_after_10_s_of_lost_pictures`.
