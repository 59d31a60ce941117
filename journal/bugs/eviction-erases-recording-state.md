# Heavy shedding made running recordings look as if they waited

- **Found by** an independent tester (a model). After a scene with 8,736 shed subscriptions, 14 recording hosts were listed as `waiting`.
- **Cause.** The state of a recording is its open record in the incident log, which could be evicted.
- **Fix.** From rules version 7, each host's open recording records are kept.
- **Test:** `no_eviction_changes_the_state_of_a_recording`.
