# A slide that arrived under a blank aired after the clear

**Found by:** An independent tester (a model). GStreamer sent one slide every 5 s. One that reached the host under a `blank` aired 4 s after the `clear`.

**Cause:** The demuxer holds a picture of an unknown muxer until the next one starts. The clock was read only at the release, so that time was in no lateness.

**Fix:** The demuxer reports each hold. The punctual transit and the verification use the arrival, so the hold is a part of `added_delay`, also after a confirmation.

**Other option:** The time of the next picture gives the hold without a clock, but not for a picture that a PCR releases, nor across a jump of the times.

**Cost:** The `clear` of such a track is later by one picture interval.

**Test:** `the_hold_of_a_picture_moves_it_past_no_clear`.
