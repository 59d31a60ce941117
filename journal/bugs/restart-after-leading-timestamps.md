# A restarted publisher was skipped for its predecessor's lead

**Found by:** A review of the documents (by a model).

**Cause:** A frame may lead the session clock by 10 s. The next process gave its frames the current time, so subscribers skipped them for that lead. It held them
back for only 2 s, after which a subscriber that had restarted too saw timestamps decrease.

**Fix:** Peers also report each track that leads by over 1 s. Its default timestamps follow that report, and its hold lasts up to 10 s. A default timestamp
that is ahead of the clock keeps the edits that end in between.

**Failed attempt:** the existing report for the whole host. An independent tester (a model) showed that a track that had never led then passed a scheduled `clear` 6.9 s early.

**Forced:** a frame that states an earlier timestamp must keep it, and timestamps must increase, so it is skipped. Ingest's timestamps are capture times too.

**Not covered:** the directors report only for the whole host. If no peer has the track's earlier timestamps, the hold is still 2 s.

**Test:** `default_timestamps_follow_those_of_a_previous_process_that_was_ahead`, `a_restarted_subscriber_gets_no_timestamp_below_those_of_the_previous_publisher`,
`a_lead_of_another_track_moves_no_default_timestamp`, `a_default_timestamp_that_follows_a_lead_passes_no_scheduled_clear`.
