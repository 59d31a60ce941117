# A short pause moved frames without a timestamp past a clear

**Found by:** An independent tester (a model). After a pause of the host of 230 ms, 5 pictures aired that were captured under a `blank`.

**Cause:** The wait in the socket counted for the age of such a frame, but not for its earliest capture time.

**Fix:** It counts as lateness for edits, breaks and talkback alike.

**Test:** `the_wait_of_a_frame_without_a_timestamp_moves_it_past_no_clear`.
