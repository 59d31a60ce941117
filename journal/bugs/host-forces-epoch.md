# Any invited host could interrupt its whole session

**Found by** a review of the documents (by a model). A `Resume` with an invented revision started an epoch, any number of times.

**Cause.** Replicas believed every checkpoint.

**Fix.** Each snapshot, update and pong carries a 64-bit HMAC for the host's credentials. The key derives from the TLS key, which
survives a restore. An unsigned claim ends only the claimant's incarnation. Believing one claim per start of the group would need
no key, but still allow that one, and miss a rollback of running machines.

**Cost and limits.** Up to 15 bytes and one HMAC for each of those messages.

**Tests.** `a_host_cannot_start_an_epoch_with_an_altered_checkpoint_or_that_of_another_host`,
`only_the_timestamp_of_a_pong_proves_a_later_session_time`.
Both fail when the signatures are not checked.
