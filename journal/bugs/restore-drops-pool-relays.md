# A restore stopped a private host's media until the confirmation

**Found by:** an independent tester (a model).

**How it showed:** The backup preceded the assignment of the pool machines. Both left the session as the restored group started.

**Cause:** Their lost invitations were refused as unknown, on which a host exits.

**Fix:** Until the confirmation, an unknown invitation gets the same answer as a suspended one, so the host retries and its media continues.

**Test:** `an_unknown_invitation_is_refused_for_good_only_once_a_restore_is_confirmed`.
