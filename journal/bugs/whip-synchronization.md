# WHIP timestamps followed wrong sender reports, and lagged after an audio pause

**Found by:** An independent tester (a model). GStreamer, or a step of the encoder's wall clock, gave 18 ms intervals between Opus
packets of 20 ms. A change of microphone in Chromium broke lip sync for ten times the pause.

**Cause:** Each stream slewed by 10% toward its own report, whatever the size and the cause of the error.

**Fix:** Streams are aligned to the first audio stream, so a shared error cancels. After a report jumps, reports are compared only
once the other streams have sent theirs. Reports that keep jumping are ignored. A stream steps forward if arrival times confirm
that it is behind. Audio that resumes without a backlog, while other streams had continued, steps after 100 ms.

**Failed attempt:** reading a report from within the pause after the step moved the video by up to 235 ms. **Cost:** the first 100
ms of audio after a long pause are dropped as late.

**Test:** `lip_sync_returns_soon_after_a_pause_of_the_audio_clock`, `a_step_of_the_wall_clock_of_the_encoder_changes_no_time`,
`reports_whose_rtp_time_runs_at_twice_the_speed_are_ignored`.
