# Timestamps step back after a restore with all clocks behind

**Found by:** The fault campaign, with the replicas' clocks set back during each restore (seed 44004096, 1 of 31 such runs). A publisher
that had restarted meanwhile began 1.1 s before its last delivered timestamp.

**Cause:** The session clock restarts behind. A running host's evidence raises it only to the last time that a replica had signed, which precedes the
frames of the outage. Subscribers skip the early frames of a restarted publisher, but had forgotten their last timestamps when they joined again.

**Failed attempt:** Making the new process wait for a running host's evidence left the same step, because that evidence is too old. An unsigned
claim of the time since would let one host's clock move every session's.

**Fix:** A subscriber keeps the last timestamp of each track across its own incarnations, and reports it to a restarted publisher as it does without a restore.

**Cost:** That of any publisher whose clock is behind its previous process.

**Not changed:** The campaign draws only forward steps, because the P1 check allows one jump of the version for each restore, and that evidence causes a second.

**Tests:** `timestamps_increase_after_a_restore_with_all_clocks_behind`,
`a_subscriber_that_joins_again_delivers_no_earlier_timestamp_of_a_restarted_publisher`.
