# Membership changes reported a missing majority in a distant group

- **Found by** an independent tester (a model), in a review of an earlier fix. About half failed with a round trip of 280 ms.
- **Cause.** openraft rejects writes while the lease has expired between two acknowledgements.
- **Fix.** Each step repeats a rejected write, within its timeout and the same term.
- **Test:** `a_replica_is_removed_with_a_round_trip_of_300_ms`.
