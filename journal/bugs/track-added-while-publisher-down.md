# A track that was added while its publisher was cut off waited for the directors

**Found by:** The fault campaign (seeds 7004061, 7008235 and 3300420). The publisher returned while no director ran, and the track started only when one did.

**Cause:** A host publishes only the tracks of its manifest. The envelope that its peers held had routes and edits, but no manifest.

**Fix:** If a track was added while its publisher was down, or up to 5 s before, the envelope also has the snapshot that a director would send.
Its checkpoint is signed, so a later rollback is detected as after any other update. A manifest without that signature was rejected: the host
would have applied a version that a restore could reuse.

**Cost:** Each peer of such a publisher gets a snapshot whenever that publisher's routes change.

**Still open:** Each connection notices additions itself, so one that opens later sends no snapshot. An independent tester (a model) showed that with a
director restart. An envelope also holds only 63 KiB, and omits the snapshot first.

**Failed attempt (`3a208ea`):** A new connection read the additions from the history. The state lacks the time of a failure, so any track that was
added since the publisher's join counted. Another independent tester (a model) showed that this needless snapshot replaces the publisher's routes with ones that lack a
subscriber that has restarted, which then got 0 of 140 frames instead of all. It was undone.

**Test:** `a_renewal_has_a_signed_snapshot_only_if_the_publisher_may_lack_a_track`, `known_issue_a_new_connection_omits_the_snapshot_for_an_added_track`,
and the stored schedules `track-added-while-down-7004061` and `track-added-in-cut-7008235`.
