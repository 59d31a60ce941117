# A change of the audio codec ended a recording

**Found by:** An independent tester (a model). ffmpeg exited when Opus replaced AAC, with 242 of 480 pictures.

**Cause:** The PID changed its stream type, and ffmpeg keeps the first one.

**Fix:** Each codec of a track has its own PID. The recording has all 480 pictures.

ffmpeg ignored the new stream, however, so the recording had no audio while the other codec lasted. The output now converts Opus, and AAC-LC in mono or
stereo, to its first format. That also covers a change of the sample rate or the channels, which `-c copy` cannot follow either.

**Options:** the AAC encoder and decoder of `oxideav-aac` compute two million cosines for each frame and channel. FDK AAC's licence is not the project's.
Symphonia decodes, `rubato` resamples, and a small encoder on `rustdct` spends 225 kbps a channel instead of modelling hearing.

**Cost:** converted audio is encoded twice. Surround or Main profile AAC after another format is not converted.

**Test:** `a_recording_keeps_its_audio_at_a_change_of_format`, `converted_audio_is_silent_under_a_mute`,
`an_audio_codec_that_cannot_be_converted_has_its_own_pid`.
