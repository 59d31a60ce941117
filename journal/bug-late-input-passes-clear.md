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
| A UDP source expired after 3 s of silence, and lost its mapping | It stays for 60 s, unless its local port has closed |
| The publisher forgot a `clear` after 20 s | A forgotten one counts as the end of a `blank` |

**Failed attempts:** an offer of RTX counted as a sign of trustworthy reports, but aiortc has it too, as another tester (a model) showed. Each step counted as a delay, also that of punctual
audio after a late first picture. An allowance of 100 ppm for a fast clock made the wait grow by 0.36 s an hour, and was removed. Drift during lateness cannot be told from a change of it.

**Forced:** a delay after capture and a clock that pauses or runs slow give the same bytes at the same times. A rule without a bound would delay
each `clear` of a slow encoder without bound. Lateness therefore counts up to 10 s, and one greater step counts as a pause. Lateness
that is there from the first frame and never shrinks cannot be seen at all.

**Open:** a forward step of the session clock discards the mapping with its lateness, and a restarted host cannot know it. A tester (a model) got 47 to 69 blanked pictures
that way. No fix has been tried; `known_issue_a_clock_step_forgets_the_lateness_of_an_encoder` shows the step.

**Cost:** an encoder that has fallen behind stays on air, but each `clear` is late by that much. An encoder that connects within 10 s of a `clear`
loses its first 500 ms.

**Test:** `crates/media/src/ingest/tests/lateness.rs`, `a_lasting_delay_of_audio_is_stated_until_it_ends`,
`a_backlog_whose_reports_show_a_pause_states_its_delay_and_is_reverted`, `a_delay_of_any_length_moves_no_frame_past_a_clear`.
