# A delayed change could be saved in a later session of its name

**Found by:** an independent tester (a model), by reading the code.

**How it showed:** An administrator's `apply` that is delayed while the session is ended and created again is saved if
the new session has the same version, although its operations were computed for the old one.

**Cause:** `expected_version` does not identify the session, and the key of an attempt that never arrived is not stored.

**Fix:** A change may carry `expected_created_at_us`, which `apply` sends.

**Cost:** `apply` also reads the status.

**Tests:** `a_change_for_an_ended_session_is_refused_by_its_successor`.
