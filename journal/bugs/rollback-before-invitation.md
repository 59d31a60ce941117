# A rollback to before the hosts' invitations went unnoticed

- **Found by** an independent tester (a model). All disks returned to an image that preceded the running hosts' invitations. The hosts exited as unknown, and a token that was revoked after the image worked again.
- **Cause.** A host's checkpoint was examined only after its invitation had been found.
- **Fix.** The state keeps the time between each of its last 16 starts and the command before it. A signed checkpoint from such a time proves a lost command without a session or an invitation, and suspends the credentials. That host keeps its media until the confirmation.
- **Limit.** A group that starts with its clocks behind the lost commands has no such gap.
- **Test:** `a_host_reveals_a_rollback_that_has_lost_its_invitation`.
