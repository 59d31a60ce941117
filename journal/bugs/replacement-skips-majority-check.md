# `add-replica --replace` could destroy the majority

**Found by** an independent tester (a model). With one of three replicas down, replacing a voter by another voter left a joint configuration that only a restore ended.

**Cause.** Only `remove-replica` counted the running voters, and it counted any that answered, also while starting or with a stalled disk.

**Fix.** Before any change of the voters, the leader commits a blank entry and requires a majority of the new voters to store it. Also:

- A replica is added only under the address that it advertises, and a new ID is admitted only if it is the one that answers there.
- `add-replica` says so if `--replace` names no member, and repeats its request while the replica catches up.
- `trust-disk` is refused in a group that has not formed, where it had no effect.

**Cost.** One more commit per change. A refusal takes 2 s.

**Tests.** `no_membership_change_leaves_the_voters_without_a_working_majority`, `a_replica_that_advertises_the_address_of_another_is_not_admitted`,
`a_group_that_has_not_formed_refuses_to_trust_a_disk`.
