# A restore undid revocations that the old data still held

**Found by** a review of the documents (by a model). Tokens and invitations that were revoked after a backup worked again after
its restore.

**Cause.** `restore` had no input but the backup.

**Fix.** The procedure now starts with a backup of the latest readable state. `restore --latest-backup-file` takes its tokens,
invitations and session time. Revoking everything by default was rejected: each running host would exit in the middle of a show.

**Cost and limits.** Without a readable later state the revocations exist nowhere. `restore` then says so.

**Tests.** `a_restore_keeps_the_revocations_and_the_new_credentials_of_a_later_state`.
