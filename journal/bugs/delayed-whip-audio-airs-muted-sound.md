# Delayed WHIP audio aired muted sound

**Found by:** An independent tester (a model). A delay of 900 ms moved 40 packets past a `clear`.

**Cause:** A constant delay of the audio looks like a pause of its RTP time, and the correction was not part of the
added delay of its frames.

**Fix:** An assumed pause of under 5 s counts as added delay for 5 s. If audio arrives early in that time, the
correction is reverted.

**Cost:** After a real pause, a `clear` in those 5 s withholds audio for the length of the pause. A delay of under 400
ms, or one that lasts longer, still looked like delay inside the encoder, until [a later fix](late-input-passes-clear.md).

**Test:** `audio_whose_delay_looks_like_a_pause_states_that_delay_and_never_leads`.
