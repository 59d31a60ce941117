# A monitor outlived the replaced token of `director init`

**Found by** an independent tester (a model). It tried the [fix for stored tokens](monitor-outlives-revoked-token.md), and 20 s after the replacement the monitor still had all media.

**Cause.** That token is in the group file, so no command revokes it.

**Fix.** `trackmesh monitor` checks its token every 2 s and leaves at a 401.

**Test.** `a_monitor_ends_with_the_token_of_the_group_file`.

**Limit.** This relies on unmodified software. The manual therefore says to remove the monitors when that token is replaced.
