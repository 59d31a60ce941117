# A restart took a late encoder's track off the air although it had no edit

**Found by:** A review of release 0.2.1 (by a model). After a pause of a recording in OBS, a restart or renewal of the host withheld the track for the pause's length beyond 10 s.

**Cause:** The directors list an ended edit for only 10 s, so a new incarnation took every older capture time for one under a `blank`.

**Fix:** A snapshot and a renewal state, for each track, the latest time at which an unlisted edit can have ended. Only frames that were captured before that are withheld.
The director derives it from its finished records, so the replicated state is unchanged. It fails closed:

| Case | Bound |
|---|---|
| The session's creation, or a start of the group, which may follow a rollback | That time |
| A restore or a detected rollback; 512 finished edits, of which some may be evicted; an edited track of this host or of a removed one was removed | None, as before |

**Rejected:** a record on the host. It lacks the edits that were settled while the host was down or cut off, or had another machine. Inferring it from an empty list
of edits fails too, because a refused edit prunes the ended ones and then itself.

**Cost:** The control protocol has version 5.

**Test:** `a_new_incarnation_withholds_only_late_frames_that_an_unlisted_edit_may_have_covered`, `the_bound_of_unlisted_edits_is_the_last_pruned_clear_or_unknown`.
