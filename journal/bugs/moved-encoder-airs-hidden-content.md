# An encoder aired hidden content on another track

**Found by:** A model, by reading the code. A test on virtual time then showed it.

**Showed:** Its host returned under another name, it moved to a track that already existed, or a rename took over 70 s. An independent tester (a model) later moved it to a host that had already joined.

**Cause:** Only an added track of the same host inherited what was hidden, and only for 70 s.

**Fix:** Inheritance has no time limit, and a newly connected encoder is checked against the removals of hidden tracks on every host. See [the record](../off-air-record.md#late-commits-and-encoders-that-move).

**Test:** `crates/host-core/tests/hidden_content/moved_encoders.rs`.
