# A restarted publisher was skipped for its predecessor's lead

**Found by:** A review of the documents (by a model).

**Cause:** A frame may lead the session clock by 10 s. The next process gave its frames the current time, so subscribers skipped them for that lead. It held them
back for only 2 s, after which a subscriber that had restarted too saw timestamps decrease.

**Fix:** Default timestamps follow the greatest one that peers or directors report. The hold lasts up to 10 s.

**Forced:** a frame that states an earlier timestamp must keep it, and timestamps must increase, so it is skipped. Ingest's timestamps are capture times too.

**Cost:** the reports are for the whole host, so one track's lead holds its other tracks with stated timestamps for up to 10 s instead of 2 s.

**Test:** `default_timestamps_follow_those_of_a_previous_process_that_was_ahead`, `a_restarted_subscriber_gets_no_timestamp_below_those_of_the_previous_publisher`.
