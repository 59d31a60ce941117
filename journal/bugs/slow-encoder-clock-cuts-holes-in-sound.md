# A slow encoder clock cut holes in continuous sound

**Found by:** An independent tester (a model), as a regression of [counting samples](../audio-sample-count.md). Each 60 ms of drift put about 100 ms of silence into outputs and recordings.

**Cause:** A deficit of over 60 ms was padded at once, also where no frame was missing.

**Fix:** A deficit from drift waits for a pause, a loss or a long interval between two frames.

**Test:** `a_slow_encoder_clock_cuts_no_hole_in_continuous_sound`.
