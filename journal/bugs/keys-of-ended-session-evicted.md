# Unrelated requests evicted the keys of an ended session

**Found by:** an independent tester (a model).

**How it showed:** After 1,024 keyed requests for a session that did not exist, a retry of an ended session's change was
applied to its successor. Before that eviction, `apply` printed "Saved" and left the successor empty.

**Cause:** Each 404 added a table to the list of 1,024 that holds ended sessions' keys. The response did not say to
which session its version belonged.

**Fix:** Under rules version 3 those refusals have one table of their own, and the list holds 60,000 sessions that had
keys. The response has `session_ended`, and the commands fail with that cause.

**Rejected:** Keeping an ended session's newest keys at any age: the state would grow without limit, and a weekly script
with fixed keys would never work again.

**Cost:** Ended sessions' keys take their memory for the full 15 minutes.

**Tests:** `requests_for_other_sessions_evict_no_key_of_an_ended_session`,
`a_key_of_an_ended_session_is_not_reported_as_saved`.
`a_delayed_attempt_does_not_change_a_later_session_of_the_same_name` now expects the marked response.
