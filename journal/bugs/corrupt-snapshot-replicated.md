# A corrupt snapshot spread to new replicas

**Found by** an independent tester (a model). One bit flipped in the running leader's `snapshot.redb`. Each replica that was added
afterwards served the altered label, and stored it under valid checksums.

**Cause.** redb verifies pages only when it opens a file. The leader streams its snapshot from disk later, and it had no checksum of its own.

**Fix.** The writer stores the length and CRC-32 of the state. The sender verifies the bytes that it sends and fails in place of the last chunk,
so nothing is installed and the sender exits. TLS covers the transfer.

The log had the same mistake: redb copies a page without verifying it when an entry is appended beside a corrupt one, and gives the copy a valid
checksum. Every entry and record now ends with its own CRC-32. Values without one still open.

**Cost.** 12 bytes per entry, and one more pass over the snapshot at each start.

**Tests.** `a_snapshot_that_is_corrupted_after_the_start_is_not_sent`, `a_corrupt_entry_is_refused_after_its_page_was_rewritten`.
