# The end of a break counted from its proposal

**Found by:** An independent tester (a model), in the first version of [the record](../off-air-record.md). No release had it.

**Symptom:** With both followers paused for 6 s, 1.7 s that were spoken before `end_break` was saved aired.

**Cause:** A command has the time of its proposal, which I had taken for that of its commit.

**Fix:** A host uses the later of that time and the time at which it learns of the change, also from a snapshot or a renewal.

**Test:** `a_break_ends_when_its_change_is_saved_and_not_when_it_was_proposed`.
