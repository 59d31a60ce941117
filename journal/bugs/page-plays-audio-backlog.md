# After a stall, the page played audio from before a `mute`

**Found by:** An independent tester (a model). After a pause of the renderer for 6 s, the page played 0.1 to 2.4 s of a track that had been muted 4 s earlier.

**Cause:** The sockets' backlog reached the mixer. That takes 50 late chunks for a track that is always late, and its own clock has stalled too.

**Fix:** The audio worker notices its own stall of 1.5 s or more, opens its sockets again, and has the mixer discard its buffers.

**Rejected:** A bound on lateness, because the timestamps of a publisher whose clock is behind are always late.

**Test:** "the audio worker discards what has waited through its stall" in `web/tests/compositor/modules.test.js`.
