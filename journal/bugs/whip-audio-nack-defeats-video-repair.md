# ffmpeg ignored video NACKs that shared a datagram with an audio NACK

**Found by:** An independent tester (a model). 3% loss gave 8 to 14 video gaps in 30 s.

**Cause:** The host sent audio NACKs that the offer did not list, for the sake of OBS. ffmpeg takes only a datagram with one NACK.

**Fix:** Such NACKs go only to an encoder without RTX. The same loss then gave 0 gaps.

**Test:** `audio_without_offered_nacks_gets_them_only_from_an_encoder_without_rtx`.
