# Retransmissions after a WHIP outage moved timestamps

**Found by:** An independent tester (a model). After an outage of 2 s, both streams of Chromium were 1.3 s late for 10 s. After 2.75 s, pictures from
under a `blank` aired, and the video stayed on a timeline of its own.

**Cause:** The first old picture preceded the audio, and so counted as punctual; its successors then looked like buffering. A stream that was
over 2 s behind another started a new timeline before it could count as stalled.

**Fix:** A late frame does not set a stream's punctual transit, and a stalled stream stays on its timeline. One that leaves it later keeps its
lateness, and returns once it has caught up.

**Test:** `old_pictures_that_follow_an_outage_move_no_timestamp`, `a_stream_that_falls_far_behind_the_others_states_its_lateness_and_returns`.
