# A rolled-back group accepted a revoked token until a host connected

- **Found by** an independent tester (a model). A group of one returned to an image while a host ran, and saved 2 to 48 changes of a token that was revoked after the image.
- **Cause.** Only changes and edits of a session with a plan waited for a host. A host retries up to 800 ms later, and no other request waited at all.
- **Fix.** After a start of the whole group, no stored token is accepted until every host that was up has reported, or for 2 s.
- **Cost.** After a restart of all replicas, the crew waits for up to 2 s. An image that no host reaches still has the inputs of a restart.
- **Test:** `a_group_that_starts_accepts_no_token_before_a_host_could_connect`.
