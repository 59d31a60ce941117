# A host that did not return after a restore raised no alert

**Found by** an independent tester (a model). `trackmesh status` showed the host as down, and `hosts_down` stayed 0.

**Cause.** The gauge had its own definition of down, without the incarnations that an epoch had ended.

**Fix.** It uses that of the status.

**Test.** `a_host_that_has_not_joined_again_after_a_restore_counts_as_down`.
