# Over 10 s without a picture shifted the converted video

**Found by:** An independent tester (a model). After a still picture or a paused host of 15 s, the video was 15 s ahead of the sound.

**Cause:** ffmpeg removes a step of over 10 s from the times of MPEG-TS, while the audio is padded.

**Fix:** The manual's command sets `-dts_delta_threshold 86400`.

**Test:** None in the project. Both cases were run on real processes.
