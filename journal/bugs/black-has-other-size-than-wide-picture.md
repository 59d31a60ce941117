# Black for a picture over 4,096 pixels wide was 1280x720

**Found by:** An independent tester (a model), by reading the code.

**Cause:** Black pictures were limited to the size of level 5.1.

**Fix:** They may have 8,192 pixels on each side, at level 6.

**Test:** `a_recording_that_starts_under_an_edit_has_black_and_silence_in_the_format_of_its_tracks`, with a width of 5,120 pixels.
