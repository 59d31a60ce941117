# A track that was added while its publisher was cut off waited for the directors

**Found by:** The fault campaign (seeds 7004061, 7008235 and 3300420). The publisher returned while no director ran, and the track started only when one did.

**Cause:** A host publishes only the tracks of its manifest. The envelope that its peers held had routes and edits, but no manifest.

**Fix:** If a track was added while its publisher was down, or up to 5 s before, the envelope also has the snapshot that a director would send.
Its checkpoint is signed, so a later rollback is detected as after any other update. A manifest without that signature was rejected: the host
would have applied a version that a restore could reuse.

**Cost:** Each peer of such a publisher gets a snapshot whenever that publisher's routes change.

**Second fix:** Each connection noticed additions itself, so one that opened later sent no snapshot. An independent tester (a model) showed that with a
director restart. A new connection now reads the additions from the history. The state lacks the time of a failure, so any track that was
added since the join of a publisher that is already down counts.

**Still open:** An envelope holds 63 KiB, and omits the snapshot first. A new connection misses an addition that has left the history.

**Test:** `a_renewal_has_a_signed_snapshot_only_if_the_publisher_may_lack_a_track`, `a_new_connection_sends_the_snapshot_for_an_added_track`,
`a_new_connection_sends_a_snapshot_only_if_the_publisher_may_lack_a_track`, and the stored schedules `track-added-while-down-7004061`
and `track-added-in-cut-7008235`.
