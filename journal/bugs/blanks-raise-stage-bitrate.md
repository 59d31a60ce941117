# Frequent blanks made a stage stream exceed its bitrate

**Found by:** An independent tester (a model). With a short `blank` every 200 ms, one second had 1.45 times the declared bitrate.

**Cause:** Each new encoder started with a full token bucket.

**Fix:** The bucket belongs to the rendition, and outlasts its encoders.

**Test:** `an_output_keeps_its_limit_while_it_pauses_or_changes_its_size`.
