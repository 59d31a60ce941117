# `uninvite` reported the result of an ended session

**Found by:** an independent tester (a model).

**How it showed:** A script with fixed keys ran again in a new session of the same name. `uninvite` printed "Revoked" and
the host stayed up. `invite` printed the ended session's invitation.

**Cause:** Keys outlast their session, and only the response to a change said that the session had ended.

**Fix:** While a later session has the name, the key of a saved invitation, revocation or stop confirmation gets 422.

**Cost:** A client that repeats such a request across the end and recreation of its session gets that error instead of
its first result.

**Test:** `an_invitation_key_of_an_ended_session_is_refused_by_its_successor`.
