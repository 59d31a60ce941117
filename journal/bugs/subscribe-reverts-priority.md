# `manifest subscribe` undid a concurrently saved priority

**Found by:** an independent tester (a model), in the first fix that kept an omitted priority.

**How it showed:** `subscribe --priority N` and `subscribe --standby` both succeeded, and the old priority returned.

**Cause:** The command read the priority and wrote it back.

**Fix:** It sends `keep_priorities`, and the state machine copies the priorities when it saves the change. The history has
the saved values. `expected_version` was rejected: unrelated changes would refuse the command and use up its key.

**Cost:** One more optional field of a change.

**Test:** `subscribe_keeps_a_priority_that_is_saved_concurrently`.
