# A token could not be revoked under another spelling or a used key

**Found by:** an independent tester (a model).

**How it showed:** `tokens revoke` did not find a name that `tokens create` called a duplicate. A key that one crew had
used made another session's `uninvite`, and the administrator's revocation, fail.

**Cause:** Only creation folded the names of sessions and tokens. Invitations of all sessions shared the administrator's
table of keys.

**Fix:** The API resolves the spelling, and binds the key to the name as it was sent. Under rules version 3 the keys of
invitations belong to their session.

**Cost:** A revocation takes one more linearizable read.

**Tests:** `another_spelling_names_the_same_session_or_token`, `keys_of_invitations_belong_to_their_session`.
