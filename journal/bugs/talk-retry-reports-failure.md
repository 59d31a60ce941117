# A repeated `talk start` reported a failure although it was saved

**Found by** an independent tester (a model). The response was lost, a colleague talked to another host, and the same command with the same key got `idempotency_key_reused`.

**Cause.** The key was bound to operations that depend on the manifest.

**Fix.** `talk` and `subscribe` send a fingerprint of their arguments, as `apply` does.

**Test.** `talk_warns_of_the_speakers_own_broadcast_and_can_be_repeated_after_another_change`.
