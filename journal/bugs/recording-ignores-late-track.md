# A recording ignored a track that started later

**Found by:** A review of the documents (by a model). ffmpeg maps only the streams of its first 5 s.

**Cause:** A track joined the program with its first frame.

**Fix:** A track that `?track=` names joins after 2 s at the latest, as black or silence.

**Rejected:** the same for all tracks. Without `-map`, ffmpeg takes the largest picture, which would be the black of an unused track instead of a smaller camera.

**Test:** `required_tracks_without_frames_join_the_program_within_the_probe_of_a_reader`.
