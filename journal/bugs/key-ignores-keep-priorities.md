# `subscribe --priority 0` reported a priority that it had not saved

**Found by:** An independent tester (a model). The command reused the idempotency key of one without `--priority`.

**Cause:** The key was bound to the operations and the expected version, but not to `keep_priorities` or `keep_edits`.

**Fix:** From rules version 4, a request with either option stores a digest that includes them. It still matches a key that was stored without them,
so that a command can be [repeated across an upgrade](retry-fails-after-upgrade.md).

**Test:** `a_key_that_kept_priorities_is_refused_for_a_change_that_sets_them`.
