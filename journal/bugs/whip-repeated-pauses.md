# Repeated pauses of a microphone cost lip sync

**Found by:** An independent tester (a model). Chromium paused its microphone three times for 2 s, with 0.5 s between them. Video then moved up to 674 ms from the audio, or all streams got 1.9 s of delay.

**Cause:** A sender report from during a pause is read with the first frame after it. It showed the previous pause, and was taken as an early confirmation of the current one.
The audio's origin was then wrong by a pause until the next report, and the video followed it.

**Fix:** Such a report confirms the earlier pauses first. It counts for the current one only if it shows at least half of that in addition.

**Test:** `repeated_pauses_of_the_audio_clock_keep_lip_sync`, for every phase of the reports.

**The delay:** that fixed only the lip sync. If the camera paused too, all streams got the pause's length as delay, for 11 s (another tester, a model, in 5 of 5 runs).
Audio is behind by a pause for the 100 ms until it is confirmed, which the timeline took for buffering. That audio is now dropped, and so is later unconfirmed audio that is over 300 ms late.
Dropping only the latter left 100 ms or more of delay after pauses of 250 ms. Test: `repeated_pauses_of_all_streams_add_no_delay`.
