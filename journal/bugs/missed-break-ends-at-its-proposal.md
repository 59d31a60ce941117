# The end of a break aired after a late commit, at a host that had not seen the break

**Found by:** A model, by reading the code. A test on virtual time then showed it.

**Showed:** A host missed a whole break and got a snapshot, or restarted and got a frame that stated a capture time before the commit.

**Cause:** Only a period that was ongoing in the host's copy was extended, and the age of a frame omitted its stated timestamp.

**Fix:** Each end that is new to a host counts from the snapshot that brings it, and the stated age counts against the time since the join.

**Test:** `crates/host-core/tests/hidden_content/late_commits.rs`.
