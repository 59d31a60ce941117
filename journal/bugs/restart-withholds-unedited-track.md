# A restart takes a late encoder's track off the air although it has no edit

**Found by:** A review of release 0.2.1 (by a model). After a pause of a recording in OBS, a restart or renewal of the host withheld the track for the pause's length beyond 10 s.

**Cause:** The directors list an ended edit for only 10 s, so a new incarnation took every older capture time for one under a `blank`.

**Attempt (`c4c1291`):** A snapshot and a renewal state, for each track, the latest time at which an unlisted edit can have ended. Only frames that were captured before that are withheld.
The director derives it from its finished records, so the replicated state is unchanged. It fails closed:

| Case | Bound |
|---|---|
| The session's creation, or a start of the group, which may follow a rollback | That time |
| A restore or a detected rollback; 512 finished edits, of which some may be evicted; an edited track of this host or of a removed one was removed | None, as before |

**Rejected:** a record on the host. It lacks the edits that were settled while the host was down or cut off, or had another machine. Inferring it from an empty list
of edits fails too, because a refused edit prunes the ended ones and then itself.

**Why it was undone:** On real processes it worked: the track returned after 1.2 s instead of 12 s. But two deterministic simulator tests then failed, and passed again without it:
the stored schedule `track-added-in-cut-7008235`, and seed 5 of `repair_does_not_overload_stalling_uplinks`. The cause was not traced. Probably the longer messages only shift the timing:
with or without the change, that schedule fails on 2 of 60 other seeds. The stalls froze a track for over 2 s on 3 of 24 seeds with it, and on none in 0.2.1.

**Test:** `known_issue_a_renewal_withholds_a_late_track_without_edits`.

**Superseded** by [a stated input delay](../input-delay.md), which also ends the open cases above.
