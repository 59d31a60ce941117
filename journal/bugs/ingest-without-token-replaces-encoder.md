# An encoder without a token could replace one with a token

**Found by:** A review of the documents (by a model). Any local process could do so through `--ingest`.

**Cause:** The newest encoder always took the track.

**Fix:** A UDP or TCP encoder gets `track_in_use` while any source sends the track. The first fix protected only sources with the token.
UDP has no disconnection, so a restarted encoder would wait for 3 s. The host therefore drops a local source whose port is no longer bound.
A remote one waits for its retry.

**Failed attempts:** dropping a silent remote source when its machine started another. After 100 ms, two encoders evicted each other. After 1.5 s, a stalled one lost its
lateness, and blanked pictures aired ("a stalled UDP encoder keeps its connection when its machine starts another").

**Cost:** a source must stop before a UDP or TCP encoder takes over.

**Test:** "an encoder without a token gets a track only after the one with a token has stopped" and "a UDP encoder cannot replace a UDP encoder that sends" in
`web/tests/encoders/mpegts-recovery.test.js`. "a new encoder replaces the old one on each transport" now restarts its UDP and TCP encoders.
