# A recording kept only the first audio format

**Found by:** An independent tester (a model). After an encoder with 16 kHz mono, one with 48 kHz stereo was recorded as 16 kHz mono.

**Cause:** A recording used the conversion of `/v1/output`.

**Fix:** While audio is converted, its source frames also go to files with `.source` in their names.

**Other option:** A new file of the same series at each change. The manual's `cat` would then join two codecs, of which ffmpeg converts only the first.

**Test:** `audio_in_a_later_format_is_also_recorded_unchanged`.
