# A mask froze a track of 2 frames a second

**Found by:** An independent tester (a model). 0 of 30 frames arrived.

**Cause:** The stage held pictures for B-frames until later jobs came, which was after their deadline.

**Fix:** The host sends a flush 70 ms after a picture, or at an age of 250 ms if B-frames occurred within 2 s. An
observed reorder depth ends after 900 ordered pictures.

**Cost:** A B-frame that comes after the flush is skipped.

**Test:** `a_stage_that_awaits_b_frames_releases_the_pictures_of_a_slow_track_in_time`,
`a_flush_releases_the_pictures_that_wait_for_b_frames`.
