# `talk stop` and `manifest subscribe` undid a colleague's change

**Found by** an independent tester (a model). A take was saved between the read and the write of `talk stop`, which then took the guest's voice off the program. `subscribe --priority` likewise reset a new `--quality`. Both exited with 0.

**Cause.** They computed operations from a manifest, and did not state its version.

**Fix.** One function submits every such change with the subscriptions that it has read, and derives it again after a conflict, until `--timeout`. A refusal is stored with its idempotency key, so each further attempt hashes the previous key; a repeated command follows the same chain to the saved result. Failing at the first conflict, as `apply` does, was rejected because these commands are pressed in mid-show.

**Test.** `commands_that_read_before_they_write_keep_a_concurrent_change`.

**Cost.** Two more round trips for each conflict. The API has one more precondition, `expected_subscriptions`. [The whole version](talk-stop-starves-under-changes.md) was too strict.
