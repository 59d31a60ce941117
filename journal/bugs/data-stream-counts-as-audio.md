# A subtitle stream counted as audio

**Found by:** An independent tester (a model). With a text track before two voices, the voice that the URL skips aired. With one voice, the input was refused.

**Cause:** The fix of `unknown-codec-shifts-stream-mapping.md` took each `private_stream_1` without a descriptor for audio. FFmpeg also writes subtitles that way.

**Fix:** Such a stream is data if its first packet is a text cue. Where each kind has one known stream, so is one that stays silent for 3 s, until it shows otherwise.

**Cost:** Binary data in that form still counts as audio.

**Test:** `a_private_stream_counts_as_audio_unless_it_has_text`.
