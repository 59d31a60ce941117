# A backlog that was still catching up got new timestamps

**Found by:** A review of the documents (by a model). Pictures that were captured under a `blank` could thereby air after its
`clear`.

**Cause:** The mapping followed any lateness that lasted 1 s. The falling transit of a backlog also counted as regular bursts,
which added delay.

**Fix:** The assumed capture time moves later only once transit has been steady, within 7% of the elapsed time, for three windows. A burst
counts only if it ends in real time.

**Cost:** see [the slow encoder](slow-encoder-stays-off-air.md), which a first attempt took off the air. **Remains:**
lateness that is steady, or rises for 10 s, cannot be told from a paused or slow clock, and still moves the mapping. [A later fix](late-input-passes-clear.md)
keeps it from passing a `clear`, as it does for the smaller delays below.

Two stalls in a row look like a buffering encoder, whose timestamps are delayed by up to 2 s. Each frame states that delay. If it
exceeds the deadline, the publisher withholds a frame with a `clear` between its capture and its timestamp. A smaller delay, such as
that of ffmpeg's default batching, is treated like the encoder's own, which the host cannot see.

**Test:** `backlog_that_grows_or_catches_up_states_its_capture_time`, `a_delayed_timestamp_moves_no_frame_past_the_clear_of_its_edit`.
