# A change of the audio codec ended a recording

**Found by:** An independent tester (a model). ffmpeg exited when Opus replaced AAC, with 242 of 480 pictures.

**Cause:** The PID changed its stream type, and ffmpeg keeps the first one.

**Fix:** Each codec of a track has its own PID. The recording has all 480 pictures.

**Remains:** ffmpeg ignores the new stream, so the recording has no audio while the other codec lasts. That needs an AAC encoder.
The one in `oxideav-aac` computes two million cosines for each frame and channel.

**Test:** `each_audio_codec_of_a_track_has_its_own_pid`; `known_issue_a_recording_loses_its_audio_at_a_change_of_codec`.
