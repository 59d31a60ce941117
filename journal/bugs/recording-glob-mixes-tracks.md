# The documented conversion appended `camera_2` to `camera`

**Found by:** An independent tester (a model). Half of the pictures in the movie were those of another track.

**Cause:** `_` separated the names, and was not escaped within them.

**Fix:** It is `%5F` in the names of hosts and tracks.

**Test:** `the_pattern_for_the_files_of_a_track_matches_no_other`.
