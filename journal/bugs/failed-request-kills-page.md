# One failed request left a track at "Connecting…"

**Found by:** An independent tester (a model).

**Showed:** A guest's network failed while the track's worker loaded.

**Cause:** Nothing replaced that worker. The first load of the audio mixer and a WebSocket handshake had no retry or timeout either.

**Fix:** All three are retried.

**Test:** "a worker that fails to load is replaced, in the mode that the page has by then".
