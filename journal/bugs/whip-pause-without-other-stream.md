# A microphone's pause lost speech, or delayed each later unmute

**Found by:** An independent tester (a model), with Chromium. If camera and microphone returned together, 1 to 4 s of speech were lost. If the camera was off,
a pause of 9 s made each later `clear` 9 s late. Neither happened in 0.2.0.

**Cause:** Chromium pauses the RTP time of its audio. That counted as a pause only if another stream had continued meanwhile, and otherwise as a stall or as lateness.
A report that showed the pause only confirmed one that had been assumed.

**Fix:** A stream that resumes on time before the next report counts like one that has continued. A report of libwebrtc also applies a pause that was not assumed, up to the audio's own lateness.
No stream is aligned to audio whose pause is still undecided: a report that came with its first frame moved the video by a tenth of the pause.
A first limit of 1 s cost a camera that returned later its lip sync, as another tester (a model) showed.

**Rejected:** assuming a pause whenever audio resumes late. After a delay of all streams, the video would follow the audio without stating its delay.

**Remains:** without video, the first second after a pause is lost, because only a report tells it from a delay.

**Test:** `audio_that_resumes_with_or_before_the_video_is_on_time_once_that_has_resumed`, `a_pause_of_the_audio_clock_delays_no_clear_after_the_next_report`, `a_delay_of_all_streams_is_no_pause`.
