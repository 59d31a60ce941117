# A renewal through a peer lost the blank of a new track

**Found by** an independent tester (a model). The crew added and blanked a track while its publisher was cut off, and the cut healed
during a director outage. Subscribers aired 119 of 119 frames. No release had this bug.

**Cause.** The publisher dropped the renewal's edits of a track that it did not know, and then skipped the same edits in the
director's updates and snapshot as already applied.

**Fix.** It keeps them, and applies them together with the manifest that adds the track. This has no cost.

**Test.** `the_blank_in_a_renewal_applies_to_a_track_of_which_the_publisher_learns_later`.
