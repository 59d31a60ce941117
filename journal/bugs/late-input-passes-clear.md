# Late input aired what an edit had hidden

**Found by:** A review of the code, and an independent tester (a model) for the backlog of over 20 s and the WHIP reports.

**Cause:** A frame states how far its timestamp is past its capture, and the publisher applies the edits of that period. The statement
was too low in six cases:

| Case | Fix |
|---|---|
| Lateness that was steady for 1.5 s, rose for 10 s, or swung as with repeated stalls, became the new normal | It counts from the least transit of the connection, corrected for drift and for the slewing of the session clock |
| The first frame counted as current, although a burst followed | Until 500 ms have passed without a gain on real time, a frame may be 10 s old |
| A pause of WHIP audio, or a step that a sender report caused, counted for 5 s or not at all | It counts until audio arrives early or a report confirms it. The reports of libdatachannel and aiortc show a backlog as a pause, so only those of libwebrtc confirm one or move a stream at once |
| The publisher disregarded a delay of under 400 ms, such as that of ffmpeg's batches | It applies any stated delay. Ingest omits only jitter of up to 80 ms |
| A UDP source expired after 3 s of silence, and lost its mapping | It stays until its local port closes, or 16 other sources need its slot. A first bound of 60 s let a longer stall pass (an independent tester, a model) |
| The publisher forgot a `clear` after 20 s | A forgotten one counts as the end of a `blank` |

**Failed attempts:** an offer of RTX counted as a sign of trustworthy reports, but aiortc has it too, as another tester (a model) showed. Each step counted as a delay, also that of punctual
audio after a late first picture. An allowance of 100 ppm for a fast clock made the wait grow by 0.36 s an hour, and was removed. Drift during lateness cannot be told from a change of it.

## The bound of 10 s, clock steps and restarts

**Found by:** A review of the documents, and an independent tester (a model), who got 47 to 69 blanked pictures through a clock step or a restart.
Another showed that plain use reaches the bound: when one input pauses, ffmpeg delays the others by its `max_interleave_delta`, which is 10 s. The manual now lowers that.

| Cause | Fix |
|---|---|
| Lateness counted up to 10 s, and one greater step counted as a pause | It has no bound. The host warns from 10 s on. The newest 16 ended edits never expire, so that such an encoder keeps a `mask` instead of turning black |
| A forward step of the session clock discarded the mapping with its lateness | The next mapping inherits the least transit. A frame that was captured before the step also states the step |
| A late encoder that skipped over 2 s of its backlog started a mapping without the rest | The same inheritance |
| A new connection, also to a restarted host, cannot show lateness | The host stores it for each late track. A connection inherits it if its time continues and, over UDP, its address is the same. Without the address, a tester (a model) gave a restarted encoder 14 s of false lateness. The directors list a `clear` for 10 s, so a new incarnation withholds frames that are older |
| Without the bound, a jump of the monotonic clock by an hour counted as an hour of lateness (a review of the fix) | The session clock's loss counts only at the rate at which it slews |

**Forced:** a delay after capture and a clock that pauses or runs slow give the same bytes at the same times, so one of the two must lose. Hiding wins.
Lateness that is there from an encoder's first frame and never shrinks cannot be seen at all. That includes a new WHIP connection, whose times have a new origin.

**Rejected:** ending a step of over 10 s once transit has been steady for as long. It keeps a paused encoder's `clear` prompt, but a delay line is steady too. Storing the transit
of punctual encoders would also show lateness that arises while the host is down, but would now and then take a restarted healthy encoder for a late one.

**Not covered:** lateness that began under 2 s before a crash, and a restart after the encoder's 33-bit time has wrapped (26.5 hours).
[A later fix](lateness-lost-at-reconnection.md) covers both, and stores punctual encoders after all.

**Cost:** an encoder that has fallen behind or paused stays on air, but each `clear` is late by that much until it restarts. An encoder that connects within 10 s of a `clear`
loses its first 500 ms. Two tests that demanded the bound now demand the opposite.

**Test:** `crates/media/src/ingest/tests/lateness.rs`, `a_lasting_delay_of_audio_is_stated_until_it_ends`,
`a_backlog_whose_reports_show_a_pause_states_its_delay_and_is_reverted`, `a_delay_of_any_length_moves_no_frame_past_a_clear`, `a_picture_that_is_delayed_for_long_keeps_a_cleared_mask_too`,
`a_udp_encoder_keeps_its_connection_through_a_stall_of_over_60_s`, `a_new_process_has_the_lateness_until_its_stream_is_punctual`, `a_new_incarnation_withholds_frames_that_are_older_than_the_clears_it_knows`.

**Superseded** by [a stated input delay](../input-delay.md), which also ends the open cases above.
