# A restore expired the invitation of a running host

**Found by** an independent tester (a model). A host that first joined after the backup exited with "the invitation expired".

**Cause.** The backup lacked the first use, so the period for it applied again.

**Fix.** A signed checkpoint proves an earlier use with the same host key.

**Tests.** `a_running_host_joins_again_with_an_invitation_that_it_first_used_after_the_backup`.
