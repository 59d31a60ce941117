# A saved command failed when it was repeated after an upgrade

**Found by:** an independent tester (a model), in the fix that added `fingerprint`.

**How it showed:** `manifest subscribe`, saved by the previous release and repeated with its key, got
`idempotency_key_reused`. `manifest apply` had the same mistake.

**Cause:** The stored key was bound to the body, and the new command bound it to a fingerprint.

**Fix:** `subscribe` sends the same operations as the previous release, without a fingerprint. If the key of `apply`
belongs to another request but the manifest matches the file, it reports that nothing changes, as the previous release did.

**Cost:** None. If the manifest differs from the file, `apply` still refuses such a key.

**Test:** `a_command_that_was_saved_before_an_upgrade_can_be_repeated`.
