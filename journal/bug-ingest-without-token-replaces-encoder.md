# An encoder without a token could replace one with a token

**Found by:** A review of the documents (by a model). Any local process could do so through `--ingest`.

**Cause:** The newest encoder always took the track.

**Fix:** A UDP or TCP encoder gets `track_in_use` while a source with the token, or the pipe, sends the track.

**Cost:** such a source must stop before a UDP or TCP encoder takes over. Encoders without a token can still replace each other.

**Test:** "an encoder without a token gets a track only after the one with a token has stopped" in
`web/tests/encoders/mpegts-recovery.test.js`.
