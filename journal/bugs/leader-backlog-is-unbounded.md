# A leader stayed stuck after congested links had recovered

- **Found by** an independent tester (a model). With 4,027 hosts, the links between the replicas fell to 1 Mbit/s for 45 to 120 s. A minute after their recovery, the followers
  had applied 441,574 entries and the leader 33,242. It kept leading, with 1,469 MiB.
- **Cause.** A proposal that timed out stayed in the log, but no longer counted against any limit. And each look-up of the membership, one for each reconnecting host,
  scanned all unapplied entries under the log's mutex, which slowed applying to 200 entries a second.
- **Fix.** A command holds its share of 16 MiB, at least 16 KiB, until it is applied or discarded. Another waits for up to 1 s, and is then refused without effect. Waiting commands
  take turns by session. The log keeps the indexes of its memberships. Followers report what they have applied, and a leader that is 5 s behind one hands over.
- **What failed.** With 4,096 entries and one queue, memory was bounded, but a `blank` still took 15 and 18 s on a loaded machine. A full backlog took over 2 s to apply,
  so the crew's requests timed out after they were appended, and came again: the log got about 25,000 edits in 18 s. The `blank` of a quiet session waited among them.
- **Tests:** `the_backlog_of_a_leader_is_bounded_while_its_entries_do_not_arrive`, `a_command_passes_those_that_wait_in_another_queue`, `a_leader_that_cannot_apply_an_entry_is_replaced`.
