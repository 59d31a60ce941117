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

## One module for earlier rules

By release 0.2.2, 42 comparisons of versions stood in 11 files.

| Option | Result |
|---|---|
| Refuse older entries, and name the binary that reads them | Released data must open without one |
| A frozen copy of the old state machine | No test in current code at all, but about 4,000 duplicated lines, which share their types with the current ones |
| **`state/migration`** | It alone compares versions, and holds the code that only old entries run |

Current code still marks each place where an old entry differs, with a named `Quirk` that the current rules lack. A replica that has applied an old entry
compacts its log once it is ready, so the quirks run once after an upgrade. Fixtures of rules 1 to 5 check the result; those of 3 to 5 byte for byte.
