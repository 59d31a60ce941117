# A muted talkback aired as the microphone

**Found by:** An independent tester (a model). `mic` was renamed to `microphone`, and the encoder reconnected.

**Cause:** The default mapping followed the order of addition, in which a removal shifts every later track.

**Fix:** The host stores the track of each stream beside its key, for its invitation. A removed track keeps its stream until a
new track succeeds it.

**Rejected:** alphabetical order breaks the documented order of the API, and a new name shifts it too. A position in the
manifest would leave the first stream without a track after a removal, even if no encoder had ever used it. **Cost:** a host
that takes a stream out of its encoder after such a removal must name its tracks. A removal and an addition between two
connections cannot be told from a rename.

Another tester (a model) added the new track, reconnected, and only then removed the old one. That stream stays unpublished, and
its warning names `video=`: a track that existed beside the removed one may belong to another source.

That tester also swapped two streams by renaming both tracks at once, so only a single removal and addition now count as a rename.

A third one added a track for slides, removed the camera later, and got the camera on the slides when its encoder reconnected: a track was new until the next
connection. The host now follows each manifest, and a track that has existed beside the assigned ones, or has a source, is not new.

**Test:** "a removed camera takes no other source's track", and "a renamed or removed track moves no other stream, also after a restart" in
`web/tests/encoders/mpegts-recovery.test.js`.
