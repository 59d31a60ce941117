# Versions of the rules for log entries

Replicas validate a command when they apply it, and replay their log at every start. Up to 0.1.3 an entry did not say which
rules applied, so a release that accepts more or less would have replayed a refused command as saved, or the reverse.

| Option | Result |
|---|---|
| Validate only before the proposal | Not enough: two replicas can each admit a command that is valid alone, and 0.1.3 logs already hold refused commands |
| Snapshot at the upgrade and discard the log | The new binary would have to replay the old log to build that snapshot |
| A log entry that switches the group's version | Needs a step by the operator, or negotiation, and both behaviors in the API until then |
| **A version in each entry** | Chosen: one field, and a comparison wherever behavior changed |

The version is the first field of a command and of a snapshot, and its decoder refuses a newer one. That one check covers
replication, replay, snapshot installation, backups, and the leader, which decodes a command before it appends it.

0.1.3 ignores unknown fields, so it would have applied new entries by its own rules. One required field of the command and one
of the snapshot therefore have new names, and 0.1.3 stops with ``missing field``. For the same reason it cannot open a data
directory after an upgrade.

Hosts apply manifest operations too, without a version. `Manifest::apply_operations` therefore never becomes stricter; the
director checks the result.
