# `trackmesh monitor` kept all media after its token was revoked

**Found by** an independent tester (a model). 20 s after the revocation it still received every source, the audio of a break included.

**Cause.** The command issues itself an invitation, which nothing bound to the token.

**Fix.** The invitation of a monitor stores its issuer, and the revocation removes that host in the same command, which also changes the tracks' keys. Invitations of performers stay valid: they belong to the talent, and revoking a producer must not end the show.

**Test.** `the_revocation_of_a_token_removes_only_the_monitors_that_it_has_invited`, and `a_monitor_ends_with_its_token` on real processes.

**A wrong first fix** passed its unit test and failed on real processes: a request with an idempotency key lost its token on the way to the invitation. The test now uses a key.
