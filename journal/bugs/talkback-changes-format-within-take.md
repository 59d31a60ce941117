# Talkback or a restart changed the audio format within a take

**Found by:** An independent tester (a model). After a change from AAC to Opus and 1 s of talkback, the documented conversion lacked all later sound.

**Cause:** Only the running recorder knew the take's first format.

**Fix:** A recorder reads it from the track's first file.

**Test:** `a_take_keeps_its_audio_format_when_its_recorder_starts_again`.
