# A recording silently omitted an unverified voice after talkback

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A voice that only its own host aired was never recorded again, and no status said why. No release had this.

**Cause:** Such a voice may be late by any time, so it may hold the talkback. Only a withheld program was reported.

**Fix:** While its host records, the encoder gets the error that names `confirm-input`, and `trackmesh status` shows it.

**Test:** `an_unverified_encoder_is_told_when_ended_talkback_keeps_it_out_of_a_recording`.
